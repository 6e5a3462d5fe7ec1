"""Finds another order for a ring's machines, where that avoids a hop that has long gone through a third node.

Forwarding costs only its detour, and a new order costs every stream a new split. So a ring moves only for a
clearly shorter trip, and goes back only while it has no streams. See journal/fitting-rings.md.
"""

from itertools import pairwise, permutations

from relay.cluster.plan import Member, Plan, View
from relay.control.planner.decision import Decision
from relay.control.planner.geography import Geography
from relay.control.planner.hindsight import LONGEST_BAN_S
from relay.control.stopwatch import Stopwatch

Pair = frozenset[str]  # Of machines' names.


class Detours:
    """A link that no ring uses is not measured, so its detour is remembered. Or the ring would move back."""

    def __init__(self) -> None:
        self._lasting = Stopwatch[Pair]()
        self._round_trips_ms: dict[Pair, float] = {}
        self._seen_s: dict[Pair, float] = {}

    def observe(self, view: View, now_s: float) -> None:
        links = ((name, link) for name, member in view.members.items() for link in member.forwarded)
        found = {Pair((name, link.to.name)): link.round_trip_ms for name, link in links if link.is_detour}
        self._lasting.observe(found, now_s)
        seen_s = self._seen_s | dict.fromkeys(found, now_s)
        self._seen_s = {pair: at_s for pair, at_s in seen_s.items() if now_s - at_s < LONGEST_BAN_S}
        self._round_trips_ms = {
            pair: found.get(pair, self._round_trips_ms.get(pair, 0)) for pair in self._seen_s
        }

    def better_order(self, decision: Decision, plan: Plan, workers: list[Member]) -> list[Member] | None:
        """The first stage stays, since it is near the gateway."""
        names, settings = [each.peer.name for each in workers], decision.settings
        longest_s = max(self._lasting.seconds.get(Pair(hop), 0) for hop in pairwise((*names, names[0])))
        may_go_back = plan.is_reordered and plan.generation in decision.liveness.seen.idle
        if settings.sites or not (longest_s >= settings.timing.memory_s or may_go_back):
            return None
        order = self._among(decision.geography, workers).order(names)
        return None if list(order) == names else [workers[names.index(name)] for name in order]

    def _among(self, cities: Geography, workers: list[Member]) -> Geography:
        """As if each machine were a city."""
        pairs = permutations((each.peer for each in workers), 2)
        return Geography(
            (
                (a.name, b.name),
                self._round_trips_ms.get(Pair((a.name, b.name)), cities.round_trip_ms(a.site, b.site)),
            )
            for a, b in pairs
        )
