"""What each request's output must be, by the unsplit reference.

Answers are kept on disk under the model's fingerprint, so other weights or arithmetic never meet them.
"""

import hashlib
import sqlite3
from collections.abc import Iterable, Sequence
from contextlib import closing
from functools import cached_property
from pathlib import Path

import msgspec
from msgspec import Struct
from rich.console import Console
from rich.progress import track

from relay.backend.probe import fingerprint
from relay.backend.reference import Task, decode_all
from relay.control.fingerprint import grammars_fingerprint
from relay.errors import UserError
from relay.front.body.bodies import Conversation
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.gateway.sampling_defaults import sampling_defaults
from relay.grammar.engines import engines_of
from relay.model.checkpoint import open_checkpoint
from relay.model.config import KvCacheDtype
from relay.model.disk_cache import cache_folder
from relay.testbed.traffic.promises import Expected
from relay.testbed.traffic.workload import Request

MAX_LOCK_WAIT_S = 60


class _Line(Struct):
    """Of the file that `relay reference` writes."""

    id: str
    token_ids: list[int]


class Oracle:
    def __init__(
        self,
        model: Path | None,
        sampling_override: str | None = None,
        quantize: str | None = None,
        kv_cache_dtype: KvCacheDtype = "auto",
    ) -> None:
        self._model = model
        self._checkpoint = open_checkpoint(model).quantized(quantize, kv_cache_dtype)
        self._tokenizer = self._checkpoint.tokenizer()
        defaults = sampling_defaults(self._checkpoint, sampling_override)
        self._unasked = {name: defaults[name] for name in sorted(defaults.keys() - {"temperature", "top_p"})}
        self._answers: dict[str, list[int]] = {}

    def read(self, reference: Path, requests: Iterable[Request]) -> None:
        """Take the answers that a file from `relay reference` has for these requests."""
        try:
            lines = msgspec.json.Decoder(_Line).decode_lines(reference.read_bytes())
        except msgspec.DecodeError as error:
            raise UserError(f"{reference} is not from relay reference: {error}") from None
        by_id = {line.id: line.token_ids for line in lines}
        self._answers |= {_key(r): by_id[r.workload_id] for r in requests if r.workload_id in by_id}

    def prepare(self, requests: Iterable[Request]) -> None:
        """Find or compute every answer that is still missing."""
        missing = {_key(request): request for request in requests if not self._knows(request)}
        if not missing:
            return
        name = "-".join([fingerprint(self._checkpoint), *(f"{k}={v}" for k, v in self._unasked.items())])
        with closing(_open_cache(name)) as cache:
            for key in missing:
                for (tokens,) in cache.execute("SELECT tokens FROM answers WHERE key = ?", (key,)):
                    self._answers[key] = msgspec.json.decode(tokens)
            if unknown := [request for request in missing.values() if not self._knows(request)]:
                self._compute(unknown, cache)

    def expected(self, request: Request) -> Expected:
        tokens = self._answers[_key(request)][: request.max_tokens]
        return Expected(tokens, self._tokenizer.decode(tokens))

    def prompt_tokens(self, request: Request) -> list[int]:
        if request.agent is None:
            return list(self._tokenizer.encode(request.prompt).ids)
        chat = Conversation.model_validate(request.agent.conversation(request.prompt))
        return render(chat, self._served).tokens

    @cached_property
    def _served(self) -> ServedModel:
        return ServedModel(self._checkpoint)

    def until_its_end(self, request: Request) -> Request:
        """A request with a schema, cut to where its output is complete or at a dead end. No work follows."""
        ends, tokens = self._checkpoint.config.end_of_text, self.expected(request).token_ids
        length = next((at for at, token in enumerate(tokens) if token in ends), len(tokens))
        return msgspec.structs.replace(request, max_tokens=length) if request.schema else request

    def forced_share(self, requests: Iterable[Request]) -> float | None:
        """Of the tokens written under a schema, those about which it left no choice."""
        forced = []
        for request in requests:
            if grammar := request.sampling.grammar:
                state = engines_of(self._checkpoint).start(grammar)
                for token in self.expected(request).token_ids:
                    forced.append(bool(state.forced))
                    state = state.after([token])
        return sum(forced) / len(forced) if forced else None

    def _knows(self, request: Request) -> bool:
        return len(self._answers.get(_key(request), ())) >= request.max_tokens

    def _compute(self, requests: Sequence[Request], cache: sqlite3.Connection) -> None:
        tasks = [self._task(request) for request in requests]
        quantize, cache_dtype = self._checkpoint.quantization, self._checkpoint.config.kv_cache_dtype
        outputs = decode_all(self._model, tasks, quantize=quantize, kv_cache_dtype=cache_dtype)
        answers = zip(requests, outputs, strict=True)
        for request, tokens in track(answers, "reference", len(tasks), console=Console(stderr=True)):
            self._answers[_key(request)] = tokens
            cache.execute("REPLACE INTO answers VALUES (?, ?)", (_key(request), msgspec.json.encode(tokens)))

    def _task(self, request: Request) -> Task:
        sampling = msgspec.structs.replace(request.sampling, **self._unasked)
        return Task(self.prompt_tokens(request), sampling, request.max_tokens)


def prepared_oracle(
    model: Path | None,
    requests: Sequence[Request],
    reference: Path | None = None,
    sampling_override: str | None = None,
    quantize: str | None = None,
    kv_cache_dtype: KvCacheDtype = "auto",
) -> Oracle:
    """Has every answer at hand, so that no decoding competes with a timed run."""
    oracle = Oracle(model, sampling_override, quantize, kv_cache_dtype)
    if reference:
        oracle.read(reference, requests)
    oracle.prepare(requests)
    return oracle


def _key(request: Request) -> str:
    """All that the output depends on. A shorter output is a prefix of a longer one."""
    settings = (
        request.prompt,
        request.temperature,
        request.top_p,
        request.seed,
        *filter(None, [request.schema, request.schema and grammars_fingerprint(), request.agent]),
    )
    return hashlib.sha256(msgspec.json.encode(settings)).hexdigest()


def _open_cache(fingerprint: str) -> sqlite3.Connection:
    folder = cache_folder("")
    folder.mkdir(parents=True, exist_ok=True)
    cache = sqlite3.connect(folder / f"reference-{fingerprint}.sqlite", MAX_LOCK_WAIT_S, isolation_level=None)
    cache.execute("CREATE TABLE IF NOT EXISTS answers (key TEXT PRIMARY KEY, tokens BLOB)")
    return cache
