"""A teacher that is a running cluster. Only the first stage's layers are loaded here.

Distilling is one more client: it sends prompts of its own, and asks for the final state behind each token. So
it can never see a tenant's request, and it waits its turn as any tenant does.
"""

import base64
import threading
import time
from collections.abc import Mapping, Sequence
from typing import Any

import httpx
import numpy as np

from relay.backend.feedback import decode_feedback
from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.training.collecting import LONGEST_SAMPLE
from relay.speculation.drafters.distilled.training.samples import ROWS, Sample, States
from relay.speculation.drafters.distilled.training.split import StageRun
from relay.transport.http_client import client_for

TENANT = "relay-distill"
TIMEOUT_S = 1200.0  # For one whole answer.
ATTEMPTS, RETRY_S = 12, 5.0


class ClusterTeacher:
    """Implements `Teacher`. Each thread that uses it keeps one stream going."""

    capacity_slots, most_samples, first_samples = LONGEST_SAMPLE + PAGE_SLOTS, 1, 1

    def __init__(
        self, checkpoint: Checkpoint, first_layers: int, url: str, model: str, headers: Mapping[str, str]
    ) -> None:
        self._width, self._url, self._model = checkpoint.config.width, url, model
        self._first_stage: StageRun | None = StageRun(
            checkpoint.path, range(first_layers), self.capacity_slots
        )
        self._lock = threading.Lock()
        self._client = client_for(url, headers=dict(headers), timeout=TIMEOUT_S, limits=httpx.Limits())

    def write(self, prompts: Sequence[list[int]], samplings: Sequence[Sampling]) -> list[Sample]:
        (prompt,), (sampling,) = prompts, samplings
        choice = self._complete(prompt, sampling)["choices"][0]
        finals = b"".join(map(base64.b64decode, choice["logprobs"]["hidden_states"]))
        # Each state gave the token after its own row, so the last token has none.
        text = np.array(prompt + choice["token_ids"][:-1], np.int32)
        with self._lock:
            if not self._first_stage:
                return []
            self._first_stage.begin([len(text)])
            self._first_stage.extend(np.zeros(1, np.int32), text)
            (first,) = self._first_stage.states()
        return [Sample(text, first, States.of(decode_feedback(finals, self._width)), sampling.temperature)]

    def close(self) -> None:
        self._first_stage = None
        self._client.close()

    def _complete(self, prompt: list[int], sampling: Sampling) -> Any:
        body = {name: getattr(sampling, name) for name in ("seed", "temperature", "top_p", "min_p")}
        body |= {"top_k": sampling.top_k or 0, "repetition_penalty": 1, "presence_penalty": 0}
        body |= {"prompt": prompt, "max_tokens": ROWS, "ignore_eos": True, "user": TENANT, "logprobs": 0}
        body |= {"model": self._model, "return_token_ids": True, "return_hidden_states": True}
        for _ in range(ATTEMPTS):
            try:
                response = self._client.post(f"{self._url}/v1/completions", json=body)
            except httpx.TransportError as error:
                problem = repr(error)
            else:
                if response.is_success and "choices" in (answer := response.json()):
                    return answer
                problem = f"{response.status_code} {response.text[:200]}"
                if response.is_client_error and response.status_code != httpx.codes.TOO_MANY_REQUESTS:
                    break
            time.sleep(RETRY_S)
        raise UserError(f"the cluster at {self._url} did not write a sample: {problem}")
