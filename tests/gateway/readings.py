"""What the tests against real clusters share: a plain reader of streams, and the reference's tokens."""

import json
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import Any

import httpx
from prometheus_client.parser import text_string_to_metric_families

from relay.backend.interface import Layers, Sampling
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint

TOKENIZER = open_checkpoint().tokenizer()
PROMPT = "def parse(path):\n"
TIMEOUT_S = 120

# Draws only two tokens, which make an é between them and otherwise broken characters.
HALF_CHARACTERS = {"logit_bias": {TOKENIZER.token_to_id(piece): 100.0 for piece in "Ã©"}, "temperature": 4}
SAMPLING_OPTIONS: list[dict[str, Any]] = [
    {},
    {"temperature": 0},
    {"temperature": 1.6},
    {"top_p": 0.7},
    {"top_k": 3},
    {"min_p": 0.2},
    {"presence_penalty": 1.5},
    {"frequency_penalty": 0.8},
    {"repetition_penalty": 1.4},
    {"logit_bias": {TOKENIZER.token_to_id("_"): 4.0, TOKENIZER.token_to_id("("): -100.0}},
]


@cache
def _unsplit() -> Layers:
    return whole_model(open_checkpoint())


def reference(count: int, prompt: str = PROMPT, seed: int = 7, **options: Any) -> list[int]:
    biases = tuple(options.pop("logit_bias", {}).items())
    sampling = Sampling(seed, logit_bias=biases, **options)
    return decode(_unsplit(), TOKENIZER.encode(prompt).ids, sampling, count)


def request(**fields: Any) -> dict[str, Any]:
    return {"prompt": PROMPT, "seed": 7, "ignore_eos": True, "return_token_ids": True, **fields}


def connect(url: str, key: str | None = None) -> httpx.Client:
    headers = {"Authorization": f"Bearer {key}"} if key else {}
    return httpx.Client(base_url=url, headers=headers, timeout=TIMEOUT_S, limits=httpx.Limits())


def metric(http: httpx.Client, name: str) -> float:
    families = text_string_to_metric_families(http.get("/metrics").text)
    return sum(sample.value for family in families for sample in family.samples if sample.name == name)


class Reading:
    """One streamed completion, read only as far as a test asks."""

    def __init__(self, http: httpx.Client, **fields: Any) -> None:
        sent = http.build_request("POST", "/v1/completions", json=request(stream=True, **fields))
        self.response = http.send(sent, stream=True).raise_for_status()
        self.choices: list[dict[str, Any]] = []
        self.error: dict[str, Any] | None = None
        self.id, self.done = "", False
        self._events = self._split()

    @property
    def tokens(self) -> list[int]:
        return [token for choice in self.choices for token in choice["token_ids"]]

    @property
    def text(self) -> str:
        return "".join(choice["text"] for choice in self.choices)

    @property
    def outcome(self) -> tuple[list[int], str, str | None]:
        return self.tokens, self.text, self.choices[-1]["finish_reason"] if self.done else None

    def until(self, tokens: int | None = None) -> "Reading":
        for data in self._events:
            if data == b"[DONE]":
                self.done = True
            elif "error" in (event := json.loads(data)):
                self.error = event["error"]
            else:
                self.id = event["id"]
                self.choices += event["choices"]
            if tokens is not None and len(self.tokens) >= tokens:
                break
        return self

    def _split(self) -> Iterator[bytes]:
        unfinished = b""
        for received in self.response.iter_bytes():
            *events, unfinished = (unfinished + received).split(b"\n\n")
            yield from (event.removeprefix(b"data: ") for event in events)


def start_together(http: httpx.Client, requests: Iterable[dict[str, Any]]) -> list[Reading]:
    """Returns once each has its first token."""
    with ThreadPoolExecutor(64) as threads:
        return list(threads.map(lambda fields: Reading(http, **fields).until(1), requests))
