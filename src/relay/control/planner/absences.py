"""How long a ring waits for a machine that is away, and how long one that has come back waits for its stage.

Each new split stops every stream and empties every KV cache. So a machine that keeps coming and going is
left out once, and for longer each time. Machines are known by name, since one that restarts is another peer.
"""

from collections.abc import Iterable, Set
from typing import NamedTuple

from relay.cluster.plan import Peer, StageSpec, View
from relay.control.planner.hindsight import GROWTH
from relay.control.stopwatch import Stopwatch
from relay.placement.monitor import Observation
from relay.placement.timing import Timing

LONGEST_PROBATION_S = 600.0  # One that has then stayed for this long starts afresh.


class _Tally(NamedTuple):
    seconds: float
    at_s: float  # When it last grew.


class Absences:
    def __init__(self, timing: Timing) -> None:
        self._timing, self._view = timing, View()
        self._heard = Stopwatch[Peer]()
        self._awaited: dict[str, _Tally] = {}
        self._are_awaited: Set[str] = frozenset()
        self._probations: dict[str, _Tally] = {}

    def observe(self, view: View, seen: Observation, now_s: float) -> None:
        peers = (member.peer for member in view.members.values())
        self._heard.observe((peer for peer in peers if peer not in seen.unheard_s), now_s)
        for ring, old in self._view.plans.items():
            if (new := view.plans.get(ring)) and new.former and new.version != old.version:
                unready = _workers(old.next_stages) - self._heard.seconds.keys()
                for peer in (_workers(old.stages) | unready) - _workers((*new.stages, *new.next_stages)):
                    self._note_dropout(peer, view, now_s)
        self._view = view
        self._probations = {
            name: each
            for name, each in self._probations.items()
            if now_s - each.at_s < each.seconds + LONGEST_PROBATION_S
        }

    def _note_dropout(self, peer: Peer, view: View, now_s: float) -> None:
        member = view.members.get(peer.name)
        if member and member.draining:
            return
        last = self._probations.get(peer.name)
        seconds = min(GROWTH * last.seconds, LONGEST_PROBATION_S) if last else self._timing.distrust_s
        self._probations[peer.name] = _Tally(seconds, now_s)

    def is_steady(self, peer: Peer) -> bool:
        """Whether it has been heard without a break for long enough to be worth a new split."""
        return self._heard.seconds.get(peer, 0) >= self._probation_s(peer)

    def is_nearly_steady(self, peer: Peer) -> bool:
        """Whether it should load its layers now, and others that have come back should wait for it."""
        heard_s = self._heard.seconds.get(peer)
        return heard_s is not None and heard_s >= self._probation_s(peer) - self._timing.distrust_s

    def _probation_s(self, peer: Peer) -> float:
        probation = self._probations.get(peer.name)
        return probation.seconds if probation else self._timing.distrust_s

    def on_awaited(self, names: Set[str], now_s: float) -> None:
        """These machines' rings are broken, and no spare can fix them. Call at every decision."""
        for name in names:
            seconds, at_s = self._awaited.get(name, (0, now_s))
            self._awaited[name] = _Tally(seconds + (now_s - at_s) * (name in self._are_awaited), now_s)
        self._are_awaited, since_s = names, now_s - self._timing.trial_s
        self._awaited = {name: each for name, each in self._awaited.items() if each.at_s > since_s}

    def is_overdue(self, name: str) -> bool:
        """Absences that follow each other closely count as one."""
        return name in self._awaited and self._awaited[name].seconds >= self._timing.distrust_s


def _workers(specs: Iterable[StageSpec]) -> set[Peer]:
    return {spec.worker for spec in specs}
