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
from relay.backend.interface import PAGE_SLOTS
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint
from relay.speculation.drafters.distilled.training.samples import ROWS, Sample, States
from relay.speculation.drafters.distilled.training.scripts import Script
from relay.speculation.drafters.distilled.training.split import StageRun
from relay.speculation.drafters.distilled.training.syllabus import LONGEST_SAMPLE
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

    def write(self, scripts: Sequence[Script]) -> list[Sample]:
        (script,) = scripts
        finals = np.zeros((ROWS, self._width), np.float32)  # A given token's is not known, nor used.
        while not script.is_done:
            choice, row = self._complete(script)["choices"][0], len(script.tokens) + ROWS - script.length
            written = b"".join(map(base64.b64decode, choice["logprobs"]["hidden_states"]))
            finals[row : row + len(choice["token_ids"])] = decode_feedback(written, self._width)
            for token in choice["token_ids"]:
                script.add(token)
        text = np.array(script.tokens[:-1], np.int32)
        with self._lock:
            if not self._first_stage:
                return []
            self._first_stage.begin([len(text)])
            self._first_stage.extend(np.array([len(text)], np.int32), text, {})
            (first,) = self._first_stage.states()
        return [script.sample(first, States.of(finals))]

    def close(self) -> None:
        self._first_stage = None
        self._client.close()

    def _complete(self, script: Script) -> Any:
        sampling, stops = script.passage.sampling, sorted(script.passage.stops)
        body = {name: getattr(sampling, name) for name in ("seed", "temperature", "top_p", "min_p")}
        body |= {"top_k": sampling.top_k or 0, "repetition_penalty": 1, "presence_penalty": 0}
        body |= {"prompt": script.tokens, "max_tokens": script.most_to_write, "stop_token_ids": stops}
        body |= {"ignore_eos": True, "user": TENANT, "logprobs": 0}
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
