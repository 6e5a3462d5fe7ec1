"""Splits a ring that works again: among more machines, among fewer for `relay drain`, or in another order.

The new split is first named as the plan's `next`. Newcomers then load their layers and the stages fetch
theirs, while the ring serves. It takes effect once they all have them, and no open stream could outgrow it.
A ring that is broken cannot wait for that, and `repair` splits it at once.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from relay.cluster.plan import Member, Plan, Split, StageSpec, View
from relay.control.planner.absences import Absences
from relay.control.planner.decision import Decision
from relay.control.planner.forming import in_this_order, most_that_fit, split_again
from relay.control.planner.handover import is_room_wanted, lacks_a_worker, might_fail_a_stream
from relay.control.planner.ordering import Detours
from relay.control.planner.settings import Settings
from relay.control.stopwatch import Stopwatch


class Resizer:
    def __init__(self) -> None:
        self._named, self._detours = Stopwatch[Split](), Detours()

    def resize(self, decision: Decision, wanted: Sequence[int], absences: Absences, now_s: float) -> None:
        self._named.observe((plan.next for plan in decision.view.plans.values() if plan.next), now_s)
        self._detours.observe(decision.view, now_s)
        for ring in decision.rings:
            if decision.is_full:
                return
            plan = decision.plans[ring]
            better = _better_split(decision, plan, absences, self._detours) if ring in wanted else None
            split = better and Split(better.stages, better.capacity_pages)
            if better and split and self._is_due(decision, plan, split, absences):
                decision.put(better)
            else:
                decision.put(replace(plan, next=split))

    def _is_due(self, decision: Decision, plan: Plan, split: Split, absences: Absences) -> bool:
        named_s, own = self._named.seconds.get(split, 0), {spec.worker for spec in plan.stages}
        if named_s >= decision.settings.timing.confirm_s and _is_still_loading(decision, plan):
            return all(spec.worker in own or _has_its_layers(decision, spec) for spec in split.stages)
        is_urgent = is_room_wanted(decision) and split.capacity_pages > plan.capacity_pages
        return (
            decision.liveness.seen.is_answering(plan)
            and all(_has_its_layers(decision, spec) for spec in split.stages)
            and (is_urgent or all(s.worker in own or absences.is_steady(s.worker) for s in split.stages))
            and not might_fail_a_stream(decision, plan, split.capacity_pages, named_s)
        )


def can_do_without(worker: Member, view: View, settings: Settings) -> bool:
    """Whether the rest of its ring could hold the model. A twin cannot, since it must stay like the other."""
    for plan in view.plans.values():
        if worker.peer in (peers := {spec.worker for spec in plan.stages}) and plan.twin is None:
            rest = [x for x in view.members.values() if x.peer in peers - {worker.peer} and not x.draining]
            return most_that_fit(rest, rest, settings) is not None
    return False


def _better_split(decision: Decision, plan: Plan, absences: Absences, detours: Detours) -> Plan | None:
    if plan.twin is not None or plan.may_part or lacks_a_worker(decision, plan):
        return None
    members = [(spec, decision.liveness.member(spec.worker)) for spec in plan.stages]
    staying = [member for _, member in members if member and not member.draining]
    leaving = [(spec, member) for spec, member in members if member and member.draining]
    if not (leaving or decision.is_short(plan)):
        is_at_rest = not any(spec.successor or spec.worker.site != spec.home for spec in plan.stages)
        order = detours.better_order(decision, plan, staying) if is_at_rest else None
        return in_this_order(plan.ring, order, decision.settings) if order else None
    # One that is stopping cannot wait, and one that has a successor need not.
    if any(spec.successor or not member.can_stay for spec, member in leaving):
        return None
    splits = (
        split_again(decision, plan.ring, staying, each) for each in _newcomers(decision, plan, absences)
    )
    return next((each for each in splits if each and (leaving or len(each.stages) > len(plan.stages))), None)


def _newcomers(decision: Decision, plan: Plan, absences: Absences) -> Iterator[list[Member]]:
    """One that has failed to load keeps trying if it is the only hope, but no other waits for it."""
    promised = decision.promised(but_for=plan.ring) | {spec.successor for spec in plan.stages}
    free = [each for each in decision.spares() if each.peer not in promised]
    if not is_room_wanted(decision):
        free = [each for each in free if absences.is_nearly_steady(each.peer)]
    yield [each for each in free if each.failed_layer is None]
    yield free


def _is_still_loading(decision: Decision, plan: Plan) -> bool:
    """Such a ring loses nothing by growing back at once, and its stages have their old layers."""
    members = filter(None, (decision.liveness.member(spec.worker) for spec in plan.stages))
    is_down = decision.is_short(plan) and not decision.liveness.seen.is_answering(plan)
    return is_down and any(member.loading for member in members)


def _has_its_layers(decision: Decision, spec: StageSpec) -> bool:
    member = decision.liveness.member(spec.worker)
    return member is not None and member.next_layers == (spec.first_layer, spec.stop_layer)
