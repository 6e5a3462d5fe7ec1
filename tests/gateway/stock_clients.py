"""A load of OpenAI's and Anthropic's own clients, which never retry, in each dialect, streamed and whole."""

import itertools
import json
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any

import anthropic
import openai

from relay.backend.reference import decode, whole_model
from relay.front.prompt.served_model import ServedModel
from relay.front.routes import ROUTES
from relay.model.checkpoint import open_checkpoint
from tests.gateway.readings import TIMEOUT_S, TOKENIZER

SEEDS = 16
MESSAGES = [{"role": "user", "content": "Write a function that parses a path."}]


class Clients:
    def __init__(self, url: str, key: str, tokens: int) -> None:
        options: dict[str, Any] = {"api_key": key, "max_retries": 0, "timeout": TIMEOUT_S}
        self._gpt, self._tokens = openai.OpenAI(base_url=f"{url}/v1", **options), tokens
        self._claude = anthropic.Anthropic(base_url=url, **options)

    def chat(self, **fields: Any) -> Iterator[str]:
        reply = self._gpt.chat.completions.create(messages=MESSAGES, max_tokens=self._tokens, **fields)
        if fields["stream"]:
            return (chunk.choices[0].delta.content or "" for chunk in reply)
        return iter([reply.choices[0].message.content])

    def responses(self, **fields: Any) -> Iterator[str]:
        reply = self._gpt.responses.create(input=MESSAGES, max_output_tokens=self._tokens, **fields)
        if fields["stream"]:
            return (event.delta for event in reply if event.type == "response.output_text.delta")
        return iter([reply.output_text])

    def messages(self, **fields: Any) -> Iterator[str]:
        reply = self._claude.messages.create(messages=MESSAGES, max_tokens=self._tokens, **fields)
        if fields["stream"]:
            return (event.delta.text for event in reply if event.type == "content_block_delta")
        return (block.text for block in reply.content)


KINDS = list(itertools.product((Clients.chat, Clients.responses, Clients.messages), (True, False)))


@dataclass
class Call:
    dialect: str
    is_streamed: bool
    seed: int
    text: str = ""
    error: str | None = None
    is_over: bool = False
    times_s: list[float] = field(default_factory=lambda: [time.monotonic()])  # It was sent; and text came.


@cache
def unsplit_text(seed: int, tokens: int, model: Path | None = None) -> str:
    checkpoint, body = open_checkpoint(model), json.dumps({"messages": MESSAGES, "seed": seed}).encode()
    job = ROUTES["/v1/chat/completions"].prepare(body, ServedModel(checkpoint), None).prompts[0].job
    output = decode(whole_model(checkpoint), job.prompt, job.sampling, tokens)
    return TOKENIZER.decode(
        list(itertools.takewhile(lambda each: each not in checkpoint.config.end_of_text, output))
    )


def harmed(calls: list[Call], tokens: int) -> list[Call]:
    return [call for call in calls if call.error or call.text != unsplit_text(call.seed, tokens)]


@contextmanager
def stock_load(
    url: str, clients: int, tokens: int, key: str = "none", model: str = "toy"
) -> Iterator[list[Call]]:
    """Each client asks again and again. The list grows meanwhile, and its last calls end with the block."""
    calls, is_over, sdks = list[Call](), threading.Event(), Clients(url, key, tokens)

    def keep_asking(number: int, ask: Callable[..., Iterator[str]], stream: bool) -> None:
        seeds = itertools.count(number)
        while not is_over.is_set():
            calls.append(call := Call(ask.__name__, stream, next(seeds) % SEEDS))
            try:
                for text in filter(
                    None, ask(sdks, model=model, stream=stream, extra_body={"seed": call.seed})
                ):
                    call.text += text
                    call.times_s.append(time.monotonic())
            except Exception as error:
                call.error = repr(error)
                is_over.wait(0.1)
            call.is_over = True

    with ThreadPoolExecutor(clients) as threads:
        asking = [threads.submit(keep_asking, each, *KINDS[each % len(KINDS)]) for each in range(clients)]
        try:
            yield calls
        finally:
            is_over.set()
    for each in asking:
        each.result()
