"""Whose states a stage's helpers hold, when those of all its sequences do not fit.

A full helper takes no new sequence, and an overfull one loses the oldest of the tenant that has most there.
Rebuilding a state costs as much as many tokens, so the rest wait some seconds for a turn. What must always
hold: every wait ends, however full the helpers are, and a state is kept until it has given a mask.

A grammar's sequences share its lexer, which only grows, and goes with the last of them. So a helper may stay
full however many leave. It is then replaced: a replay computes no masks, and so builds little of a lexer.
"""

import math
from collections import Counter
from typing import Generic, NamedTuple, Protocol, TypeVar
from weakref import WeakKeyDictionary

import structlog

TURN_WAIT_S = 8.0  # Well short of the time after which a gateway takes a stream for stalled.
_CATCH_UP_S = 2.0  # How long a sequence that is being rebuilt holds back its tenant's next.
_WARN_EVERY_S = 60.0

log = structlog.get_logger()


class _OfTenant(Protocol):
    tenant: str


Holder = TypeVar("Holder", bound=_OfTenant)


class _Wait(NamedTuple):
    began_s: float
    asked_s: float


class HelperTurns(Generic[Holder]):
    def __init__(self) -> None:
        # Both have the earliest first.
        self._waits: WeakKeyDictionary[Holder, _Wait] = WeakKeyDictionary()
        self._helpers: WeakKeyDictionary[Holder, int] = WeakKeyDictionary()
        self._started_s: WeakKeyDictionary[Holder, float] = WeakKeyDictionary()  # Those yet to catch up.
        self._behind_s: WeakKeyDictionary[Holder, float] = WeakKeyDictionary()  # When each last had work.
        self._most_held: dict[int, int] = {}  # By helper, since it last held none.
        self._warned_s = -math.inf

    def is_due(self, sequence: Holder, now_s: float) -> bool:
        """Whether it may start although the helpers are full. If not, it must keep asking."""
        if now_s > self._warned_s + _WARN_EVERY_S:
            self._warned_s = now_s
            log.warning("grammars do not all fit in memory, so their streams take turns: raise --memory-gb")
        began_s = self._waits.get(sequence, _Wait(now_s, now_s)).began_s
        self._waits[sequence] = _Wait(began_s, now_s)
        # Rows come in one order, so if time for rebuilding is short, the first would take all of it.
        longest = next(wait for wait in self._waits.values() if wait.asked_s >= now_s - TURN_WAIT_S)
        has_waited = now_s - began_s >= max(TURN_WAIT_S, (now_s - longest.began_s) * 3 / 4)
        if not (has_waited or self._holds_few(sequence.tenant)):
            return False
        # Or else a tenant's time would all go to starts, and the helper fill with states that gave no mask.
        return not any(
            each.tenant == sequence.tenant and now_s < at_s + _CATCH_UP_S
            for each, at_s in self._started_s.items()
        )

    def _holds_few(self, tenant: str) -> bool:
        held = Counter(each.tenant for each in self._helpers)
        return 2 * (held[tenant] + 1) < max(held.values(), default=0)

    def start(self, sequence: Holder) -> None:
        if wait := self._waits.pop(sequence, None):
            self._started_s[sequence] = wait.asked_s

    def note_work(self, sequence: Holder, now_s: float) -> None:
        if sequence not in self._helpers:
            self._behind_s[sequence] = now_s

    def serve(self, sequence: Holder, helper: int) -> None:
        """It has caught up, so its turn may be ended."""
        self._started_s.pop(sequence, None)
        if self._helpers.get(sequence) == helper:
            return
        self.end(sequence)
        self._most_held = {at: self._most_held[at] for at in self._helpers.values()}
        self._helpers[sequence] = helper
        self._most_held[helper] = max(self._most_held.get(helper, 0), len(self.held_by(helper)))

    def end(self, sequence: Holder) -> None:
        self._started_s.pop(sequence, None)
        self._behind_s.pop(sequence, None)
        self._helpers.pop(sequence, None)

    def held_by(self, helper: int) -> list[Holder]:
        return [each for each, at in self._helpers.items() if at == helper]

    def should_replace(self, full_helper: int, now_s: float) -> bool:
        """If it has lost half of its sequences to no avail, and none would lose the work of catching up."""
        if any(now_s < at_s + _CATCH_UP_S for at_s in self._behind_s.values()):
            return False
        return 0 < 2 * len(self.held_by(full_helper)) <= self._most_held.get(full_helper, 0)

    def next_to_leave(self, helper: int, but: Holder) -> Holder | None:
        others = [each for each in self.held_by(helper) if each is not but]
        held = Counter(each.tenant for each in others)
        return max(others, key=lambda each: held[each.tenant], default=None)
