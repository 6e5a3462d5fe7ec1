"""The order of the planner's concerns: repairs first, then handovers, then new rings and their twins."""

from msgspec.structs import replace

from relay.control.plan import Plan, View
from relay.control.plan_checks import PlanAudit
from relay.control.planner.draft import Draft
from relay.control.planner.evidence import Evidence
from relay.control.planner.forming import form_ring
from relay.control.planner.handover import hand_over
from relay.control.planner.observation import Observation
from relay.control.planner.repair import is_broken, merge, repair
from relay.control.planner.settings import Settings
from relay.control.planner.twins import form_twins, introduce_twins
from relay.control.stopwatch import Stopwatch

MERGE_AFTER_S = 3.0  # A dissolved ring's caches are gone, so its silent stage gets a while to come back.
DRAIN_S = 60.0  # Streams still on a surplus ring after this are placed again, with a gap.


class Planner:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self._audit, self._evidence = PlanAudit(settings.layers), Evidence()
        self._beyond_repair = Stopwatch[int]()  # Both by generation.
        self._draining = Stopwatch[int]()

    def decide(self, view: View, seen: Observation, now_s: float) -> list[Plan]:
        """The plans that should change, to be committed together. Call on every view, and as time passes."""
        view = self._audit.vet(view)
        self._evidence.observe(view, seen, now_s)
        draft = Draft(view, self._evidence, self.settings)
        self._repair(draft, now_s)
        self._drain(draft, now_s)
        self._form(draft)
        introduce_twins(draft)
        return draft.changes()

    def _groups(self, draft: Draft) -> list[int]:
        """For each ring, what it counts as. Twins count as one."""
        return [ring // 2 if self.settings.standby else ring for ring in draft.rings]

    def _wanted(self, draft: Draft) -> list[int]:
        groups = self._groups(draft)
        kept = set(sorted(set(groups))[: self.settings.rings])
        return [ring for ring, group in zip(draft.rings, groups, strict=True) if group in kept]

    def _repair(self, draft: Draft, now_s: float) -> None:
        wanted = self._wanted(draft)
        for ring in wanted:
            if not draft.is_full:
                repair(draft, ring)
        broken = [draft.plans[ring] for ring in wanted if is_broken(draft, ring)]
        self._beyond_repair.observe((plan.generation for plan in broken), now_s)
        overdue = self._beyond_repair.past(MERGE_AFTER_S)
        merge(draft, [plan.ring for plan in broken if plan.generation in overdue or _lost_city(draft, plan)])

    def _drain(self, draft: Draft, now_s: float) -> None:
        wanted = set(self._wanted(draft))
        plans = (draft.plans[ring] for ring in draft.rings)
        self._draining.observe((p.generation for p in plans if p.draining or p.ring not in wanted), now_s)
        for ring in draft.rings:
            if draft.is_full or not draft.plans[ring].seats:  # Its twin may just have dissolved it.
                continue
            draining_for_s = self._draining.seconds.get(draft.plans[ring].generation, 0)
            if ring in wanted:
                draining = hand_over(draft, ring, draining_for_s)
                draft.put(replace(draft.plans[ring], draining=draining))
            elif draining_for_s >= DRAIN_S or is_broken(draft, ring):
                draft.dissolve(ring)
            else:
                draft.put(replace(draft.plans[ring], draining=True))

    def _form(self, draft: Draft) -> None:
        asked = self.settings.rings
        while asked and len(set(self._groups(draft))) < asked and not draft.is_full and form_ring(draft):
            pass
        while not draft.is_full:
            if self.settings.standby:
                form_twins(draft, self._wanted(draft))
            if asked is not None or not form_ring(draft):
                return


def _lost_city(draft: Draft, plan: Plan) -> bool:
    """Which will not be back in a moment."""
    workers = [seat.worker for seat in plan.seats]
    return plan.twin is not None and any(map(draft.evidence.fell_with_its_site, workers))
