"""What is kept of a request once its every token has been checked: little enough to gather a large run's."""

import gzip
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from itertools import accumulate, pairwise
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from relay.testbed.bench import figures
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.promises import Judge
from relay.testbed.traffic.record import Record
from relay.testbed.traffic.workload import read_lines

SUFFIX = ".outcomes.jsonl.gz"
SHORTEST_GAP_S = 0.5  # Shorter ones are not kept.


class Gap(NamedTuple):
    from_s: float
    to_s: float
    tokens_before: int


class Outcome(Struct, array_like=True):
    id: str
    kind: str
    tenant: str
    prompt_tokens: int
    sent_s: float
    ended_s: float
    exchanges: list[tuple[str, str, int | None]]  # Each one's URL, end and status.
    breaches: list[str]
    first_token_s: float | None
    speed: float | None
    gaps: list[Gap]
    tokens_each_second: list[int]  # From the whole second in which it was sent.

    def tokens_between(self, from_s: float, to_s: float) -> int:
        start, stop = (max(int(at_s) - int(self.sent_s), 0) for at_s in (from_s, to_s))
        return sum(self.tokens_each_second[start:stop])


def judge(records: Sequence[Record], lost_urls: Collection[str]) -> Iterator[Outcome]:
    """Only the gateways at `lost_urls` are excused a broken connection."""
    oracle = prepared_oracle(None, [record.request for record in records])
    breaches = Judge(gateway_died=lambda exchange: exchange.url in lost_urls).breaches
    for record in records:
        request, arrivals = record.request, record.arrivals
        seconds = Counter[int]()
        for at_s, tokens in arrivals:
            seconds[int(at_s) - int(record.sent_s)] += tokens
        spans = zip(pairwise(arrivals), accumulate(tokens for _, tokens in arrivals), strict=False)
        yield Outcome(
            request.id,
            request.kind,
            request.tenant,
            len(oracle.prompt_tokens(request)),
            record.sent_s,
            record.ended_s,
            [(exchange.url, exchange.end, exchange.status) for exchange in record.exchanges],
            [str(breach) for breach in breaches(record, oracle.expected(request))],
            figures.first_token_s(record) if arrivals else None,
            figures.speed(record) if figures.is_timed(record) else None,
            [Gap(a, b, held) for ((a, _), (b, _)), held in spans if b - a >= SHORTEST_GAP_S],
            [seconds[second] for second in range(max(seconds, default=-1) + 1)],
        )


def write_outcomes(folder: Path, name: str, outcomes: Iterator[Outcome]) -> None:
    (folder / f"{name}{SUFFIX}").write_bytes(gzip.compress(msgspec.json.Encoder().encode_lines(outcomes)))


def read_outcomes(folder: Path) -> list[Outcome]:
    return [outcome for path in folder.rglob(f"*{SUFFIX}") for outcome in read_lines(path, Outcome)]
