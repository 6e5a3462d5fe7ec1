"""The figures of a run, from the outcomes of all its clients. Times are seconds since the epoch."""

from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np

from experiments.scale.mix import SHARED_TOKENS
from experiments.scale.outcomes import Gap, Outcome

STALL_S = 1.5  # A gap as long as this is a stall.
STRIKE_S = 4  # A stall that begins within this of a fault is put down to it.
AFTERMATH_S = 10


def describe_promises(outcomes: Sequence[Outcome]) -> Iterator[str]:
    tokens = sum(sum(each.tokens_each_second) for each in outcomes)
    breaches = [breach for each in outcomes for breach in each.breaches]
    yield f"{len(outcomes):,} requests and {tokens:,} tokens checked; {len(breaches)} breaches"
    yield from breaches[:10]
    yield f"requests sent twice: {len(outcomes) - len({each.id.partition('@')[0] for each in outcomes})}"
    yield f"requests ended: {dict(Counter(each.exchanges[-1][1] for each in outcomes))}"
    yield f"earlier tries: {dict(Counter(tried[1:] for each in outcomes for tried in each.exchanges[:-1]))}"


def describe_speed(outcomes: Sequence[Outcome], from_s: float, to_s: float) -> Iterator[str]:
    """Of the requests sent in this time, however long they took, so that slow ones count too."""
    sent = [each for each in outcomes if from_s <= each.sent_s < to_s]
    in_flight = [sum(o.sent_s <= at_s < o.ended_s for o in outcomes) for at_s in (from_s, to_s)]
    yield f"in flight: {in_flight}; {_total(outcomes, from_s, to_s):,.0f} tokens/s in all"
    for kind in ("all", *SHARED_TOKENS):
        chosen = [each for each in sent if kind in ("all", each.kind)]
        slowest, median = np.percentile([each.speed for each in chosen if each.speed], (1, 50))
        first_p50_s, first_p99_s = np.percentile(
            [o.first_token_s for o in chosen if o.first_token_s], (50, 99)
        )
        yield (
            f"{len(chosen):6} {kind:6} median {median:.2f}, slowest 1% {slowest:.2f} tokens/s; "
            f"first token p50 {first_p50_s:.2f}, p99 {first_p99_s:.2f} s"
        )
    gaps_s = [gap.to_s - gap.from_s for each in outcomes for gap in each.gaps if from_s <= gap.from_s < to_s]
    yield f"longest gap: {max(gaps_s, default=0):.2f} s"


def describe_fault(outcomes: Sequence[Outcome], at_s: float) -> Iterator[str]:
    """`at_s` is when it was ordered, which must be no later than it struck."""
    live = [each for each in outcomes if each.sent_s < at_s + STRIKE_S and each.ended_s > at_s]
    stalls = [(each, gap) for each in live if (gap := _stall(each, at_s))]
    if stalls:
        struck_s = float(np.median([gap.from_s for _, gap in stalls]))
        back_s = np.percentile([gap.to_s - struck_s for _, gap in stalls], (0, 50, 99, 100))
        yield f"{len(stalls)} streams stalled, {struck_s - at_s:.1f} s after the order"
        yield f"they were back after (first, p50, p99, last): {back_s.round(1)} s"
        yield f"they held {_rows(stalls):,} rows, or {_distinct_rows(stalls):,} with each shared prefix once"
    others = [each for each in live if not _stall(each, at_s)]
    lasting = [o for o in others if o.sent_s < at_s - AFTERMATH_S - 2 and o.ended_s > at_s + AFTERMATH_S]
    if lasting:
        # Streams speed up as they grow, so they are set beside streams of the same ages before the fault.
        earlier_s = at_s - AFTERMATH_S - 1
        earlier = [o for o in outcomes if o.sent_s < earlier_s - AFTERMATH_S - 2 and o.ended_s > at_s - 1]
        speeds = (_median_speed(*each) for each in ((earlier, earlier_s), (lasting, at_s)))
        gaps_s = [_longest_gap_s(each, at_s, at_s + AFTERMATH_S) for each in others]
        yield "the others' median, before and after: {:.1f}, {:.1f} tokens/s".format(*speeds)
        yield f"{np.count_nonzero(gaps_s)} of {len(others)} paused for 0.5 s; at most {max(gaps_s):.2f} s"
    if waits_s := [
        o.first_token_s for o in outcomes if at_s <= o.sent_s < at_s + AFTERMATH_S and o.first_token_s
    ]:
        yield f"first tokens (p50, p99, last): {np.percentile(waits_s, (50, 99, 100)).round(1)} s"


def timeline(outcomes: Sequence[Outcome], from_s: float, step_s: int = 5) -> str:
    starts_s = np.arange(from_s, max(each.ended_s for each in outcomes), step_s)
    return " ".join(f"{_total(outcomes, at_s, at_s + step_s):.0f}" for at_s in starts_s)


def _stall(outcome: Outcome, at_s: float) -> Gap | None:
    near = (gap for gap in outcome.gaps if at_s - 1 <= gap.from_s < at_s + STRIKE_S)
    return max(
        (gap for gap in near if gap.to_s - gap.from_s >= STALL_S), key=lambda gap: gap.to_s, default=None
    )


def _rows(stalls: Sequence[tuple[Outcome, Gap]]) -> int:
    return sum(each.prompt_tokens + gap.tokens_before for each, gap in stalls)


def _distinct_rows(stalls: Sequence[tuple[Outcome, Gap]]) -> int:
    sharers = Counter((each.tenant, each.kind) for each, _ in stalls)
    return _rows(stalls) - sum((count - 1) * SHARED_TOKENS[kind] for (_, kind), count in sharers.items())


def _total(outcomes: Sequence[Outcome], from_s: float, to_s: float) -> float:
    return sum(each.tokens_between(from_s, to_s) for each in outcomes) / (int(to_s) - int(from_s))


def _median_speed(outcomes: Sequence[Outcome], from_s: float) -> float:
    return float(np.median([o.tokens_between(from_s, from_s + AFTERMATH_S) for o in outcomes])) / AFTERMATH_S


def _longest_gap_s(outcome: Outcome, from_s: float, to_s: float) -> float:
    return max((gap.to_s - gap.from_s for gap in outcome.gaps if from_s <= gap.from_s < to_s), default=0)
