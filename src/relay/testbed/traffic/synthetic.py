"""Workloads made from the source code of installed packages. A name and a seed fix every request.

Lengths are counted in the toy's tokens, so a workload is the same whichever model serves it.
"""

import importlib.util
import json
import random
from collections.abc import Callable, Iterator, Sequence
from importlib import resources
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace
from tokenizers import Tokenizer

from relay.errors import UserError
from relay.testbed.traffic.schemas import draw_lenient_schema
from relay.testbed.traffic.workload import Request, capped, read_workload, resized

# Relay depends on these, so they are always at hand, and the toy was trained on none of them.
PACKAGES = ("fastapi", "httpx", "jinja2", "pydantic", "rich")
MIN_FILE_BYTES = 8_000
REQUESTS = 300
ARRIVALS_S = 20
TENANTS = 40
SCHEMAS = 200
LONG_PROMPT_TOKENS = 6_000

Item = TypeVar("Item")


class _Ask(NamedTuple):
    kind: str
    at: float
    prompt: str
    temperature: float
    max_tokens: int
    schema: str | None = None


class Corpus:
    """Seeded draws of what requests are made of."""

    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        self._tokenizer = Tokenizer.from_str(
            (resources.files("relay.model") / "toy/tokenizer.json").read_text()
        )
        self._files = [path for name in PACKAGES for path in _python_files(name)]
        rng.shuffle(self._files)

    def zipf(self, items: Sequence[Item]) -> Item:
        return self.rng.choices(items, [1 / rank for rank in range(1, len(items) + 1)])[0]

    def count(self, text: str) -> int:
        return len(self._tokenizer.encode(text))

    def code(self, tokens: int) -> str:
        """About this many tokens, in whole lines from somewhere in a file, running on into others."""
        lines = self.zipf(self._files).read_text("utf-8").splitlines(keepends=True)
        text = "".join(lines[self.rng.randrange(len(lines) // 2) :][:tokens])
        offsets = self._tokenizer.encode(text).offsets
        if len(offsets) <= tokens:
            return text + self.code(tokens - len(offsets))
        text = text[: offsets[tokens][0]]
        return text[: text.rfind("\n") + 1] or text

    def excerpt(self) -> str:
        return self.code(min(max(round(self.rng.lognormvariate(6.1, 0.65)), 64), 3_000)).rstrip()

    def table(self) -> str:
        rows = (", ".join(self.rng.choices("0123456789", k=16)) for _ in range(12))
        return "ROWS = [\n" + "".join(f"    {row},\n" for row in rows).rstrip()

    def ask(self, kind: str, prompt: str, temperatures: Sequence[float]) -> _Ask:
        at, max_tokens = self.rng.uniform(0, ARRIVALS_S), self.rng.randint(400, 600)
        return _Ask(kind, at, prompt, self.rng.choice(temperatures), max_tokens)


def _python_files(package: str) -> list[Path]:
    spec = importlib.util.find_spec(package)
    assert spec and spec.origin, package
    files = sorted(Path(spec.origin).parent.rglob("*.py"))
    return [path for path in files if path.stat().st_size >= MIN_FILE_BYTES and not path.name.startswith("_")]


def _steady(source: Corpus, count: int = REQUESTS) -> Iterator[_Ask]:
    """Fresh text, which repeats itself about as much as real code does."""
    for _ in range(count):
        yield source.ask("code", source.excerpt(), (0.9, 0.95, 1.0))


def _fresh(source: Corpus) -> Iterator[_Ask]:
    """For real models: new code, at a temperature that their users choose."""
    for _ in range(REQUESTS):
        yield source.ask("code", source.excerpt(), (0.8,))._replace(max_tokens=500)


def _repetitive(source: Corpus) -> Iterator[_Ask]:
    """Greedy and cool, where the toy falls into loops."""
    for _ in range(REQUESTS):
        yield source.ask("cool", source.excerpt(), (0.0, 0.0, 0.2, 0.5))


def _storm(source: Corpus) -> Iterator[_Ask]:
    """Tables of digits: an n-gram match always exists, and is soon wrong."""
    for _ in range(REQUESTS):
        yield source.ask("table", source.table(), (1.0, 1.1))


def _starve(source: Corpus) -> Iterator[_Ask]:
    """Easy requests among hot ones whose prompts only look predictable."""
    for _ in range(REQUESTS):
        if source.rng.random() < 0.5:
            yield source.ask("easy", source.excerpt(), (0.0,))
        else:
            yield source.ask("hot", source.code(100) * 4, (1.5, 1.625, 1.75, 1.875, 2.0))


def _burst(source: Corpus) -> Iterator[_Ask]:
    """Three bursts of short requests, landing on live streams."""
    yield from _steady(source, REQUESTS // 2)
    for wave in range(3):
        for _ in range(REQUESTS // 6):
            at = ARRIVALS_S + 5 * wave + source.rng.uniform(0, 0.2)
            yield _Ask("short", at, source.code(100), 0.9, source.rng.randint(32, 64))


def _long(source: Corpus, count: int = 20) -> Iterator[_Ask]:
    """A long prompt every second, landing on live streams."""
    yield from _steady(source, REQUESTS - count)
    for second in range(count):
        yield _Ask("long", ARRIVALS_S + second, source.code(LONG_PROMPT_TOKENS), 0.9, 200)


def _contexts(source: Corpus, count: int = 60) -> Iterator[_Ask]:
    """Long prompts, all at once: what a ring would take longest to compute again."""
    for _ in range(count):
        yield _Ask("long", 0, source.code(LONG_PROMPT_TOKENS), 0.9, 1500)


def _schemas(source: Corpus) -> Iterator[_Ask]:
    """Structured output: each request has a schema of its own, which its prompt shows."""
    for _ in range(SCHEMAS):
        schema = json.dumps(draw_lenient_schema(source.rng.getrandbits(31)))
        prompt = f"This is a JSON schema:\n{schema}\n\nThis is a realistic example that follows it:\n"
        yield source.ask("schema", prompt, (0.7, 1.0))._replace(max_tokens=300, schema=schema)


WORKLOADS: dict[str, Callable[[Corpus], Iterator[_Ask]]] = {
    "steady": _steady,
    "fresh": _fresh,
    "repetitive": _repetitive,
    "storm": _storm,
    "starve": _starve,
    "burst": _burst,
    "long": _long,
    "contexts": _contexts,
    "schemas": _schemas,
    "tenth-schemas": _steady,
}


def _under_a_schema(request: Request) -> Request:
    """Short of a dead end, it lasts as long as before: a list of records that `max_tokens` cuts short."""
    record = draw_lenient_schema(request.seed)
    schema = {"type": "array", "minItems": 1000, "$defs": record.pop("$defs", {}), "items": record}
    return replace(request, id=f"{request.id.rpartition('-')[0]}-schema", schema=json.dumps(schema))


def make_workload(name: str, seed: int) -> list[Request]:
    if name == "tenth-schemas":
        return [_under_a_schema(r) if n % 10 == 0 else r for n, r in enumerate(make_workload("steady", seed))]
    source = Corpus(random.Random(f"{name}-{seed}"))
    return [
        Request(
            id=f"{name}-{index:04}-{ask.kind}",
            at=round(ask.at, 3),
            tenant=f"t{source.zipf(range(TENANTS))}",
            prompt=ask.prompt,
            max_tokens=ask.max_tokens,
            temperature=ask.temperature,
            top_p=source.rng.choice((0.95, 1.0)),
            seed=source.rng.getrandbits(31),
            schema=ask.schema,
        )
        for index, ask in enumerate(sorted(WORKLOADS[name](source), key=lambda ask: ask.at))
    ]


def find_workload(name_or_file: str, seed: int, streams: int | None, max_tokens: int | None) -> list[Request]:
    if name_or_file in WORKLOADS:
        requests = make_workload(name_or_file, seed)
    elif Path(name_or_file).is_file():
        requests = read_workload(Path(name_or_file))
    else:
        raise UserError(f"{name_or_file} is neither a workload file nor one of {', '.join(WORKLOADS)}")
    requests = resized(requests, streams or len(requests))
    return capped(requests, max_tokens) if max_tokens else requests
