"""The planner's main loop, in order of urgency: repairs, handovers, new splits, new rings and their twins."""

import math
from collections.abc import Callable, Container
from functools import partial

from msgspec.structs import replace

from relay.cluster.plan import Plan, View
from relay.control.plan_checks import PlanAudit
from relay.control.planner.absences import Absences
from relay.control.planner.decision import Decision
from relay.control.planner.forming import form_ring
from relay.control.planner.handover import hand_over, lacks_a_worker
from relay.control.planner.liveness import Liveness
from relay.control.planner.regrouping import Regrouper
from relay.control.planner.repair import (
    is_booting,
    is_broken,
    is_restarting,
    merge,
    patience_s,
    repair,
    reshape,
)
from relay.control.planner.resizing import Resizer
from relay.control.planner.rest import Rest
from relay.control.planner.settings import Settings
from relay.control.planner.shortening import shorten_rings
from relay.control.planner.spares import introduce_spares
from relay.control.planner.stopgaps import Stopgaps, should_give_way
from relay.control.planner.twins import (
    form_twins,
    introduce_twins,
    part_twins,
    release_unstarted_twin,
    twin_with_spares,
)
from relay.control.stopwatch import Stopwatch
from relay.placement.monitor import Observation


class Planner:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self._audit, self._liveness = PlanAudit(settings.layers), Liveness(settings.timing)
        self._beyond_repair = Stopwatch[int]()  # This and the next four are keyed by generation.
        self._restarting = Stopwatch[int]()
        self._booting = Stopwatch[int]()
        self._draining = Stopwatch[int]()
        self._lacking = Stopwatch[int]()
        self._absences, self._resizer = Absences(settings.timing), Resizer()
        self._rest, self._stopgaps, self._regrouper = Rest(), Stopgaps(), Regrouper()

    def decide(self, view: View, seen: Observation, now_s: float, removed: Container[str] = ()) -> list[Plan]:
        """The plans that should change, to be committed together. Call on every view, and as time passes.

        `removed` names the nodes that have been put out of the cluster, or that have left for other pools.
        """
        view = self._audit.vet(view)
        self._liveness.observe(view, seen, now_s)
        self._absences.observe(view, seen, now_s)
        if self._rest.lasts(view, seen, now_s):
            return []
        decision = Decision(view, self._liveness, self.settings)
        self._repair(decision, now_s, removed)
        _retire(decision, removed)
        is_one_moving = shorten_rings(decision)
        self._drain(decision, now_s)
        self._resizer.resize(decision, self._wanted(decision), self._absences, now_s)
        self._form(decision, partial(form_ring, decision, is_one_moving=is_one_moving))
        if self.settings.rings is None and not self.settings.standby:
            if not is_one_moving:  # As a twin, the spares that it is to move to would be out of reach.
                twin_with_spares(decision)
            part_twins(decision, self._beyond_repair.past(self.settings.timing.retry_s))
            self._stopgaps.form(decision, now_s)
        introduce_twins(decision)
        self._regrouper.regroup(decision, now_s)
        introduce_spares(decision)
        if changes := decision.changes():
            self._rest.end()
        return changes

    def cannot_wait(self, old: Plan, new: Plan) -> bool:
        """Whether a change that has just been decided cannot be left to another gateway."""
        liveness, workers = self._liveness, [spec.worker for spec in old.stages]
        if liveness.is_straggler(workers[0]):
            return True  # It may be slow for us alone, and our own tokens come from it.
        is_losing = any(liveness.is_lost(worker) or liveness.is_draining(worker) for worker in workers)
        return old.generation < new.generation and (is_losing or liveness.is_hidden_from_a_gateway(old))

    def _groups(self, decision: Decision) -> list[int]:
        """A number for each ring, which twins share, since `--rings` counts them as one."""
        return [ring // 2 if self.settings.standby else ring for ring in decision.rings]

    def _wanted(self, decision: Decision) -> list[int]:
        groups = self._groups(decision)
        kept = set(sorted(set(groups))[: self.settings.rings])
        return [ring for ring, group in zip(decision.rings, groups, strict=True) if group in kept]

    def _repair(self, decision: Decision, now_s: float, removed: Container[str]) -> None:
        broken = [decision.plans[ring] for ring in self._wanted(decision) if is_broken(decision, ring)]
        # A late machine has its stage's pages, so it is waited for, but only for so long.
        self._restarting.observe((p.generation for p in broken if is_restarting(decision, p.ring)), now_s)
        waited_s, limit_s = self._restarting.seconds, self.settings.timing.lease_s
        broken = [plan for plan in broken if waited_s.get(plan.generation, limit_s) >= limit_s]
        for plan in broken:
            release_unstarted_twin(decision, plan.ring)
            if not decision.is_full:
                repair(decision, plan.ring)
        broken = [plan for plan in broken if is_broken(decision, plan.ring)]
        self._beyond_repair.observe((plan.generation for plan in broken), now_s)
        # A dissolved ring's caches are gone, so its silent stage gets a while to come back.
        overdue = self._beyond_repair.past(self.settings.timing.confirm_s)
        # But a twin that was made of spares is as ready to replace a stage as they were.
        due = (
            plan
            for plan in broken
            if plan.generation in overdue or plan.may_part or _lost_city(decision, plan)
        )
        merge(decision, [plan.ring for plan in due])
        self._booting.observe(
            (plan.generation for plan in broken if is_booting(decision, plan, removed)), now_s
        )
        self._absences.on_awaited({name for plan in broken for name in _lost_machines(decision, plan)}, now_s)
        reshape(decision, [plan.ring for plan in broken if self._has_waited_enough(decision, plan, removed)])

    def _has_waited_enough(self, decision: Decision, plan: Plan, removed: Container[str]) -> bool:
        """Machines boot at their own pace, and a new split could use none of the pages on their disks."""
        if self._booting.seconds.get(plan.generation, math.inf) < self.settings.timing.boot_s:
            return False
        lost = _lost_machines(decision, plan)
        is_overdue = all(name in removed or self._absences.is_overdue(name) for name in lost)
        return is_overdue or self._beyond_repair.seconds[plan.generation] >= patience_s(decision, plan)

    def _drain(self, decision: Decision, now_s: float) -> None:
        wanted = set(self._wanted(decision))
        plans = [decision.plans[ring] for ring in decision.rings]
        self._lacking.observe((plan.generation for plan in plans if lacks_a_worker(decision, plan)), now_s)
        lacking_s, limit_s = self._lacking.seconds, self.settings.timing.drain_s
        awaited = {plan.ring for plan in plans if lacking_s.get(plan.generation, limit_s) < limit_s}
        self._draining.observe((p.generation for p in plans if p.draining or p.ring not in wanted), now_s)
        for ring in decision.rings:
            if decision.is_full or not decision.plans[ring].stages:  # Its twin may just have dissolved it.
                continue
            draining_for_s = self._draining.seconds.get(decision.plans[ring].generation, 0)
            if ring in wanted:
                draining = hand_over(decision, ring, draining_for_s, awaited)
                draining = draining or should_give_way(decision, decision.plans[ring])
                decision.put(replace(decision.plans[ring], draining=draining))
            elif draining_for_s >= self.settings.timing.drain_s or is_broken(decision, ring):
                decision.dissolve(ring)
            else:
                decision.put(replace(decision.plans[ring], draining=True))

    def _form(self, decision: Decision, add_ring: Callable[[], bool]) -> None:
        asked = self.settings.rings
        while asked and len(set(self._groups(decision))) < asked and not decision.is_full and add_ring():
            pass
        while not decision.is_full:
            if self.settings.standby:
                form_twins(decision, self._wanted(decision))
            if asked is not None or not add_ring():
                return


def _retire(decision: Decision, removed: Container[str]) -> None:
    """Dissolve the rings that wait for a removed machine. The last stays, so that its stages stay loaded."""
    for ring in reversed(decision.rings):
        is_waiting = any(spec.worker.name in removed for spec in decision.plans[ring].stages)
        if is_waiting and is_broken(decision, ring) and len(decision.rings) > 1 and not decision.is_full:
            decision.dissolve(ring)


def _lost_machines(decision: Decision, plan: Plan) -> list[str]:
    return [spec.worker.name for spec in plan.stages if decision.liveness.is_lost(spec.worker)]


def _lost_city(decision: Decision, plan: Plan) -> bool:
    """Whether a ring with a twin has lost a whole city, which will not be back in a moment."""
    workers = [spec.worker for spec in plan.stages]
    return plan.twin is not None and any(map(decision.liveness.fell_with_its_site, workers))
