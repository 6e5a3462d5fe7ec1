"""What a run under faults shows: the promises that it broke and, apart, the times that it missed."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from msgspec import Struct, field

from relay.gateway.status import Status
from relay.testbed.bench.figures import Figures, figures
from relay.testbed.traffic.promises import Breach, Expected, Judge, Promise
from relay.testbed.traffic.record import Exchange, Record
from relay.testbed.traffic.workload import Request
from relay.transport.paths.steering import FORWARDED
from tools.chaos.injector import Fault
from tools.chaos.stalls import ECHO_S, Miss, Stall

MAX_BREACHES_SHOWN = 20


class Findings(Struct):
    requests: int
    tokens: int
    ends: dict[str, int]  # Of every exchange.
    breaches: list[Breach]
    figures: Figures
    faults: list[Fault] = field(default_factory=list)
    replaced: list[str] = field(default_factory=list)  # Of the workers that began as stages.
    forwarded: list[str] = field(default_factory=list)  # The nodes that sent through a third.
    carried: int = 0  # Streams that a front took to another coordinator.
    stall: Stall | None = None
    misses: list[Miss] | None = None  # None if no bound on time applies.
    load_average: float | None = None

    def lines(self) -> Iterator[str]:
        """The verdict comes last."""
        yield from map(str, self.breaches[:MAX_BREACHES_SHOWN])
        words = [
            f"{self.requests} requests, {self.tokens} tokens, {len(self.faults)} faults, ends {self.ends}"
        ]
        if self.faults:
            words.append(f"{len(self.replaced)} stages replaced")
        if self.stall:
            first_s, last_s = self.stall.first_resumed_s, self.stall.last_resumed_s
            words.append(f"of {self.stall.streams} in flight the first resumed in {first_s:.2f} s")
            words.append(f"the last in {last_s:.2f} s")
        if self.figures:
            gap_s = self.stall.longest_gap_s if self.stall else self.figures["longest_gap_s"]
            words.append(f"longest gap {gap_s:.2f} s, median {self.figures['median']:.2f} tokens/s")
        if self.load_average is not None:
            words.append(f"machine's load {self.load_average:.0f}")
        yield f"{', '.join(words)}: {self._verdict}"

    @property
    def _verdict(self) -> str:
        broken = Counter(breach.promise.value for breach in self.breaches)
        outputs = f"BROKEN {dict(broken)}" if broken else "no breach"
        if self.misses is None:
            return f"{outputs}; times not judged"
        if self.misses:
            return f"{outputs}; LATE: {'; '.join(map(str, self.misses))}"
        return f"{outputs}; on time" if broken else "every promise kept"


def examine(records: Sequence[Record], expected: Callable[[Request], Expected], judge: Judge) -> Findings:
    breaches = [breach for record in records for breach in judge.breaches(record, expected(record.request))]
    breaches += [
        Breach(Promise.UNFINISHED, record.request.id, f"{record.end} after {len(record.token_ids)} tokens")
        for record in records
        if record.end not in ("complete", "hung_up")
    ]
    ends = Counter(exchange.end for record in records for exchange in record.exchanges)
    tokens = sum(len(record.token_ids) for record in records)
    return Findings(len(records), tokens, dict(ends.items()), breaches, figures(records))


def judge_under(faults: Iterable[Fault], urls: Mapping[str, str | None]) -> Judge:
    """Excuses a broken connection only if its own front was killed while it was open."""
    deaths = [(urls.get(fault.names[0]), fault.at_s) for fault in faults if fault.action in ("kill", "stop")]

    def gateway_died(exchange: Exchange) -> bool:
        return any(
            url == exchange.url and exchange.sent_s - ECHO_S <= at_s <= exchange.ended_s
            for url, at_s in deaths
        )

    return Judge(gateway_died)


def held_pages(status: Status | None) -> Iterator[Breach]:
    """With no request left, every stage must say that it holds nothing. Silence does not count."""
    if status is None or not status.rings:
        yield Breach(Promise.NOT_HEALED, "the cluster", "no gateway knows of a ring")
        return
    for ring in status.rings:
        stages = sum(node.role == "stage" and node.ring == ring.ring for node in status.nodes)
        if ring.state != "serving" or ring.report is None or len(ring.report["loads"]) != stages:
            yield Breach(Promise.NOT_HEALED, f"ring {ring.ring}", "not every stage has reported")
            continue
        held = {f"stage {stage}": load["used_pages"] for stage, load in enumerate(ring.report["loads"])}
        for holder, pages in (held | {"admission": ring.report["reserved_pages"]}).items():
            if pages:
                yield Breach(Promise.LEAKED_PAGES, f"ring {ring.ring}", f"{holder} still holds {pages} pages")


def forwarding_nodes(logs: Path) -> list[str]:
    return [log.stem for log in sorted(logs.glob("*.log")) if FORWARDED.encode() in log.read_bytes()]


def tracebacks(logs: Path) -> Iterator[Breach]:
    """An exception that nobody caught is a crash, even if only a task died of it."""
    for log in sorted(logs.glob("*.log")):
        if count := log.read_bytes().count(b"Traceback (most recent call last)"):
            yield Breach(Promise.NODE_CRASHED, log.stem, f"{count} tracebacks in its log")
