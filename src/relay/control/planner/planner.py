"""The order of the planner's concerns: repairs first, then the number of rings, then standbys."""

from msgspec.structs import replace

from relay.control.plan import Plan, View
from relay.control.plan_checks import PlanAudit
from relay.control.planner.draft import Draft
from relay.control.planner.evidence import Evidence
from relay.control.planner.forming import form_ring
from relay.control.planner.repair import is_broken, merge, repair
from relay.control.planner.settings import Settings
from relay.control.planner.standbys import assign_standbys
from relay.control.stopwatch import Stopwatch

MERGE_AFTER_S = 3.0  # A dissolved ring's caches are gone, so its silent stage gets a while to come back.
DRAIN_S = 60.0  # Streams still on a surplus ring after this move to another.


class Planner:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self._audit, self._evidence = PlanAudit(settings.layers), Evidence()
        self._beyond_repair = Stopwatch[int]()  # Both by generation.
        self._surplus = Stopwatch[int]()

    def decide(self, view: View, now_s: float) -> list[Plan]:
        """The plans that should change, to be committed together. Call on every view, and as time passes."""
        view = self._audit.vet(view)
        self._evidence.observe(view, now_s)
        draft = Draft(view, self._evidence, self.settings)
        self._repair(draft, now_s)
        self._drain(draft, now_s)
        assign_standbys(draft)
        while self._wants_ring(draft) and not draft.is_full and form_ring(draft):
            assign_standbys(draft)
        return draft.changes()

    def _wants_ring(self, draft: Draft) -> bool:
        return self.settings.rings is None or len(draft.rings) < self.settings.rings

    def _repair(self, draft: Draft, now_s: float) -> None:
        wanted = draft.rings[: self.settings.rings]
        broken_first = sorted(wanted, key=lambda ring: not is_broken(draft, ring))
        for ring in broken_first:
            if not draft.is_full:
                repair(draft, ring)
        broken = {draft.plans[ring].generation: ring for ring in wanted if is_broken(draft, ring)}
        self._beyond_repair.observe(broken, now_s)
        merge(draft, [broken[generation] for generation in self._beyond_repair.past(MERGE_AFTER_S)])

    def _drain(self, draft: Draft, now_s: float) -> None:
        surplus = [] if self.settings.rings is None else draft.rings[self.settings.rings :]
        self._surplus.observe((draft.plans[ring].generation for ring in surplus), now_s)
        drained = self._surplus.past(DRAIN_S)
        for ring in draft.rings:
            plan = draft.plans[ring]
            if draft.is_full:
                return
            if ring in surplus and (plan.generation in drained or is_broken(draft, ring)):
                draft.dissolve(ring)
            else:
                leaving = any(draft.evidence.is_draining(seat.worker) for seat in plan.seats)
                draft.put(replace(plan, draining=leaving or ring in surplus))
