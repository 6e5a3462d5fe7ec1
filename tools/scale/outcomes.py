"""What became of each request, and the figures that follow. Times are seconds since the epoch."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct

from relay.accounts.totals import Counts, Usage

RECOVERY_S = 60
AFTER_LOSS_S = 10  # Streams' speed is compared over at most this long before a loss, and after it.


class Evidence(NamedTuple):
    prompt: list[int]
    max_tokens: int
    tokens: list[int]


class Outcome(Struct, gc=False):
    seed: int
    sent_s: float
    tenant: str = ""
    is_extra: bool = False  # It belongs to a surge.
    urls: list[str] = []  # Each that it was sent to. All but the first were asked to resume it.
    first_token_s: float = 0
    last_token_s: float = 0
    longest_gap_s: float = 0
    prompt_tokens: int = 0
    tokens: int = 0
    events: int = 0
    late_events: int = 0
    held: dict[int, int] = {}  # Its tokens so far, at each whole second.
    is_wrong: bool = False
    evidence: Evidence | None = None  # If it is wrong.
    is_complete: bool = False
    troubles: list[str] = []  # Why each exchange that did not complete it ended.
    refused_s: float = 0  # When it last got a 429.

    @property
    def was_only_refused(self) -> bool:
        return not self.tokens and {*self.troubles} == {"429 full"}

    @property
    def has_broken(self) -> bool:
        """Then its client cannot know how much it was sent."""
        return not all(each[0].isdigit() or each == "unreachable" for each in self.troubles)


class Tally:
    """Of a few seconds, so that a run which goes wrong can be stopped."""

    def __init__(self) -> None:
        self.ended, self.troubles = list[Outcome](), Counter[str]()

    def line(self, second: int, still_open: Sequence[Outcome]) -> str:
        fresh = (each for each in still_open if each.first_token_s > second - AFTER_LOSS_S)
        figures = {
            "at": second,
            "open": len(still_open),
            "ended": len(self.ended),
            "unfinished": sum(not each.is_complete for each in self.ended),
            "tokens_per_s": round(speed(still_open, range(second - AFTER_LOSS_S, second)), 2),
            "first_token_p99_s": quantile([each.first_token_s - each.sent_s for each in fresh], 0.99),
            "troubles": self.troubles,
        }
        return msgspec.json.encode(figures).decode()


def read_outcomes(paths: Iterable[Path]) -> list[Outcome]:
    decoder = msgspec.json.Decoder(Outcome)
    return [outcome for path in paths for outcome in decoder.decode_lines(path.read_bytes())]


def write_outcomes(path: Path, outcomes: Iterable[Outcome]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(outcomes))


def summary(outcomes: Sequence[Outcome]) -> dict[str, object]:
    begun = [each for each in outcomes if each.tokens]
    waits_s = [each.first_token_s - each.sent_s for each in begun]
    lasting = (each for each in begun if each.last_token_s > each.first_token_s + 5)
    speeds = [
        each.tokens * (1 - 1 / each.events) / (each.last_token_s - each.first_token_s) for each in lasting
    ]
    surge = _surge_of(outcomes)
    unfinished = [each for each in outcomes if not each.is_complete]
    return {
        "requests": len(outcomes),
        "most_at_once": max(Counter(second for each in begun for second in each.held).values(), default=0),
        "tokens": sum(each.tokens for each in outcomes),
        "wrong": sum(each.is_wrong for each in outcomes),
        "cut": sum(not (int(each.sent_s) in surge and each.was_only_refused) for each in unfinished),
        "refused": sum(each.refused_s > 0 for each in outcomes),
        "resumed": sum(len(each.urls) > 1 and each.has_broken for each in outcomes),
        "troubles": dict(Counter(trouble for each in outcomes for trouble in each.troubles).most_common(5)),
        "first_token_p50_s": quantile(waits_s, 0.5),
        "first_token_p99_s": quantile(waits_s, 0.99),
        "longest_gap_s": quantile([each.longest_gap_s for each in begun], 1),
        "median_tokens_per_s": quantile(speeds, 0.5),
        "slowest_1_percent_tokens_per_s": quantile(speeds, 0.01),
        **({"surge": _around(surge, outcomes)} if surge else {}),
    }


def _surge_of(outcomes: Sequence[Outcome]) -> range:
    """Its seconds."""
    times_s = [max(each.sent_s, each.refused_s, each.last_token_s) for each in outcomes if each.is_extra]
    first_s = min((each.sent_s for each in outcomes if each.is_extra), default=0)
    return range(int(first_s), math.ceil(max(times_s, default=0)))


def _around(surge: range, outcomes: Sequence[Outcome]) -> dict[str, object]:
    """A request counts for the time in which it was first sent."""

    def during(seconds: range) -> dict[str, object]:
        sent = [each for each in outcomes if int(each.sent_s) in seconds]
        waits_s = [each.first_token_s - each.sent_s for each in sent if each.tokens]
        held = sum(second in seconds for each in outcomes for second in each.held)
        return {
            "streams": round(held / len(seconds)),
            "tokens_per_s": round(speed(outcomes, seconds), 2),
            "refused": sum(each.refused_s > 0 for each in sent),
            "first_token_p99_s": quantile(waits_s, 0.99),
        }

    last_refused_s, calm_s = max(each.refused_s for each in outcomes), surge.stop + RECOVERY_S - AFTER_LOSS_S
    return {
        "before": during(range(surge.start - AFTER_LOSS_S, surge.start)),
        "during": during(surge),
        "a_minute_later": during(range(calm_s, calm_s + AFTER_LOSS_S)),
        "last_refusal_after_s": round(max(last_refused_s - surge.stop, 0), 1),
    }


def usage_check(
    outcomes: Sequence[Outcome], usage: Iterable[Usage], before: Iterable[Usage] = ()
) -> dict[str, int]:
    """Compares the cluster's totals with what clients got, for each tenant that had no reply broken off."""
    due, billed = _by_tenant(before), _by_tenant(usage)
    for each in outcomes:
        if each.tokens:
            due[each.tenant] = due[each.tenant].plus(Counts(1, each.prompt_tokens, 0, each.tokens))
    checked = {*due, *billed} - {each.tenant for each in outcomes if each.has_broken}
    return {
        "tenants_checked": len(checked),
        "wrong_bills": sum(due[name] != billed[name] for name in checked),
    }


def _by_tenant(usage: Iterable[Usage]) -> defaultdict[str, Counts]:
    sums = defaultdict[str, Counts](Counts)
    for row in usage:
        sums[row.tenant] = sums[row.tenant].plus(
            Counts(row.requests, row.prompt_tokens, 0, row.output_tokens)
        )
    return sums


def bystanders(outcomes: Sequence[Outcome], lost_s: int, span_s: int) -> dict[str, object]:
    """How these streams, which a loss at `lost_s` should not concern, fared through it."""
    before, after = (speed(outcomes, range(at, at + span_s)) for at in (lost_s - span_s, lost_s))
    return {
        # A client that is held up takes no sample in some second.
        "streams": sum(min(each.held) <= lost_s <= max(each.held) for each in outcomes if each.held),
        "speed_kept": round(after / before, 3) if before else None,
        "longest_gap_s": quantile([each.longest_gap_s for each in outcomes], 1),
    }


def speed(outcomes: Iterable[Outcome], seconds: range) -> float:
    """The mean tokens a second of a stream that ran through one of these."""
    gains = [
        each.held[second + 1] - each.held[second]
        for each in outcomes
        for second in seconds
        if second in each.held and second + 1 in each.held
    ]
    return sum(gains) / max(len(gains), 1)


def quantile(values: Sequence[float], share: float) -> float:
    return round(sorted(values)[max(math.ceil(share * len(values)) - 1, 0)], 3) if values else 0
