"""A workload: requests, one a line, each with the time at which to send it."""

import gzip
import hashlib
import json
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from relay.backend.interface import Sampling
from relay.errors import UserError
from relay.grammar.forms import json_form
from relay.grammar.spec import Grammar
from relay.system.user_files import decoded

_Line = TypeVar("_Line")


class AgentPreamble(Struct, frozen=True):
    """What a coding agent sends before each of its user's messages."""

    system: str
    tools: str  # JSON, as OpenAI's chat API takes them.

    def conversation(self, message: str) -> dict[str, object]:
        messages = [{"role": "system", "content": self.system}, {"role": "user", "content": message}]
        return {"messages": messages, "tools": json.loads(self.tools)}


class Request(Struct, frozen=True, omit_defaults=True):
    id: str  # workload-number-class
    at: float  # Seconds from the start of the run.
    tenant: str
    prompt: str
    max_tokens: int
    temperature: float
    top_p: float
    seed: int
    schema: str | None = None  # JSON. The output must follow it.
    agent: AgentPreamble | None = None  # With one, the request is a chat and `prompt` is the user's message.

    @property
    def sampling(self) -> Sampling:
        grammar = None if self.schema is None else Grammar(json_form(json.loads(self.schema), steer=True))
        return Sampling(self.seed % 2**64, self.temperature, self.top_p, grammar=grammar)

    @property
    def workload_id(self) -> str:
        """Without the lap that a sustained load adds. A lap, unlike a copy, asks for the same output."""
        name, _, lap = self.id.rpartition("@")
        return name if name and lap.isdecimal() else self.id

    @property
    def kind(self) -> str:
        """Its class. Whatever follows an @ marks a copy."""
        parts = self.id.partition("@")[0].split("-", 2)
        return parts[2] if len(parts) == 3 else "none"


def read_lines(path: Path, kind: type[_Line]) -> list[_Line]:
    """Of a .jsonl or .jsonl.gz file."""
    try:
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    except (OSError, EOFError, zlib.error) as error:
        raise UserError(f"cannot read the workload {path}: {error}") from None
    decoder, lines = msgspec.json.Decoder(kind), []
    for number, line in enumerate(decoded(content, path).split("\n"), 1):
        try:
            lines += decoder.decode_lines(line)
        except msgspec.DecodeError as error:
            problem = f"cannot read line {number} of {path}, which takes one JSON object a line: {error}"
            raise UserError(problem) from None
    return lines


def read_workload(path: Path) -> list[Request]:
    if not (requests := read_lines(path, Request)):
        raise UserError(f"{path} holds no request")
    return requests


def resized(requests: Sequence[Request], streams: int) -> list[Request]:
    """The first `streams` requests. Past the end come further copies, with other seeds."""
    places = (divmod(index, len(requests)) for index in range(streams))
    return [_copy(requests[index], copy) if copy else requests[index] for copy, index in places]


def capped(requests: Sequence[Request], max_tokens: int) -> list[Request]:
    return [msgspec.structs.replace(r, max_tokens=min(r.max_tokens, max_tokens)) for r in requests]


def _copy(request: Request, copy: int) -> Request:
    seed = int.from_bytes(hashlib.blake2b(f"{request.seed}-{copy}".encode(), digest_size=4).digest())
    return msgspec.structs.replace(request, id=f"{request.id}@copy{copy}", seed=seed)
