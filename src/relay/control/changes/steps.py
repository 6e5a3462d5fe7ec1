"""The next step of each pool that is starting, lacks machines, or is finishing its streams.

    STARTING --(it serves)--> SWITCHING --(most gateways use it)--> OPEN, and then replaced, or REMOVED
        |                                                             |
        | (it cannot serve, or is no longer wanted)                   | (it has no stream)
        v                                                             v
    CANCELLED --(it has no stream)--> ABANDONED                     CLOSED

A pool that must take the last ring of the one before it switches first, so that requests wait for it.
It does so only once those machines have fetched what they need to start.

A step is one write to the catalog, and follows from the catalog and etcd alone. All that is kept here is how
long things have lasted. So any gateway can take over at any moment, and two that step at once do no harm.
"""

from collections import defaultdict
from typing import Literal, NamedTuple

from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.plan import Member
from relay.control.changes.growth import bequest, opening
from relay.control.changes.sight import Sight
from relay.control.changes.staffing import (
    Loss,
    enlarge,
    further_rings,
    interrupting,
    machines_asked_for,
    release,
    staff,
)
from relay.control.stopwatch import Stopwatch

Condition = Literal[
    "ready",
    "mostly ready",
    "partial",
    "unfetched",
    "ringless",
    "in use",
    "computing",
    "quiet",
    "vanished",
    "restless",
    "absent",
    "lingering",
    "unmoved",
    "lacking",
    "no files",
    "idle",
    "busy",
]
# How long each must last before it is acted on.
LIMITS_S: dict[Condition, float] = {
    "ready": 1,  # Every gateway could serve from a starting pool. Fronts link to it meanwhile.
    "mostly ready": 30,  # Most could. The rest are broken, or cut off.
    "partial": 120,  # Only some of the rings that it has machines for are sound.
    "unfetched": 420,  # A machine of the only ring lacks its next tokenizer or drafter. It serves meanwhile.
    "ringless": 25,  # A model has no ring, and the pool that took its spares does not serve either.
    "in use": 30,  # A ring that is to be taken still has streams. Its workers then wait for those themselves.
    "computing": 600,  # Likewise, if it is working on its last ones. Once it drains, it resumes none.
    "quiet": 5,  # No stream is on a retiring pool. A front whose coordinator has restarted is back by then.
    "vanished": 10,  # A worker that was in its pool has gone, and is no longer counted on.
    "absent": 60,  # Likewise one that has yet to arrive.
    "lingering": 300,  # Likewise one that has yet to leave its last pool. It fetches a drafter first.
    "unmoved": 15,  # Likewise, if a model that has lost its only ring waits for it. Its disk may be full.
    "restless": 45,  # Some worker is not in its place, so it is too early to say that too few are free.
    "lacking": 120,  # There are too few machines for a starting pool.
    "no files": 600,  # The only gateway that had its files does not answer.
    "idle": 180,  # It has its machines, none is loading, and still it does not serve.
    "busy": 3600,  # A retiring pool still has streams.
}
MOST_LIVES = 4  # Of one worker in a starting pool. One that dies oftener cannot run the model.

assert LIMITS_S["vanished"] < LIMITS_S["absent"] and LIMITS_S["restless"] < LIMITS_S["lacking"]
assert LIMITS_S["partial"] + LIMITS_S["mostly ready"] < LIMITS_S["idle"]


class Step(NamedTuple):
    what: str  # Is done or awaited, for an operator.
    change: Catalog | None = None
    is_stuck: bool = False  # Only an operator can help.


class Steps:
    def __init__(self) -> None:
        self._lasting = Stopwatch[tuple[Condition, str]]()
        self._holding: set[tuple[Condition, str]] = set()
        self._lives = defaultdict[tuple[str, str], set[int]](set)  # By pool and machine.

    def decide(self, sight: Sight, now_s: float) -> dict[str, Step]:
        """By pool, for those that are not simply serving. Call often. At most one step has a change."""
        self._sight, catalog, steps = sight, sight.catalog, dict[str, Step]()
        self._lasting.observe(self._holding, now_s)
        self._holding = set()
        for id, pool in catalog.live.items():
            for member in sight.arrived_in(id):
                if len(lives := self._lives[id, member.peer.name]) <= MOST_LIVES:
                    lives.add(member.peer.incarnation)
            if step := self._step(id, pool):
                is_second = any(each.change for each in steps.values())  # Both might take one machine.
                steps[id] = step._replace(change=None) if is_second else step
        self._lasting.observe(self._holding, now_s)
        return steps

    def _step(self, id: str, pool: Pool) -> Step | None:
        if id in self._sight.catalog.retiring:
            return self._retire(id, pool)
        if pool.phase is Phase.OPEN:
            return self._keep(id, pool)
        if pool.phase is Phase.SWITCHING and self._sight.sound_rings(id) and not self._dying_in(id):
            return self._confirm(id)
        return self._start(id, pool)

    def _has_lasted(self, condition: Condition, subject: str, holds: bool = True) -> bool:
        """A condition that a decision does not ask about starts again."""
        if holds:
            self._holding.add((condition, subject))
        return holds and self._lasting.seconds.get((condition, subject), 0) >= LIMITS_S[condition]

    def _start(self, id: str, pool: Pool) -> Step:
        catalog = self._sight.catalog
        kin = {
            at: each
            for at, each in catalog.live.items()
            if each.lineage == pool.lineage and each.id != pool.id and each.phase is not Phase.CANCELLED
        }
        if any((each.stamp, each.id) > (pool.stamp, pool.id) for each in kin.values()):
            return Step("a later change takes its place", catalog.advance([id], Phase.CANCELLED))
        if any(at in catalog.current and each.spec == pool.spec for at, each in kin.items()):
            return Step("the same is already served", catalog.advance([id], Phase.CANCELLED))
        if any(each.phase is Phase.REMOVED for each in kin.values()):
            return self._abandon(id, "the model was removed meanwhile")
        elders = (each for each in catalog.wanted.values() if each.lineage < pool.lineage)
        if pool.is_addition and any(set(each.names) & set(pool.names) for each in elders):
            return self._abandon(id, "another model was given its name first")
        return self._await_files(id, pool) or self._await_machines(id, pool) or self._await_service(id)

    def _abandon(self, id: str, failure: str) -> Step:
        return Step(f"given up, since {failure}", self._sight.catalog.advance([id], Phase.CANCELLED, failure))

    def _await_files(self, id: str, pool: Pool) -> Step | None:
        """No machine moves until then, so the pools that give them up lack them for the least time."""
        if failure := self._sight.unsound.get(pool.spec):
            return self._abandon(id, failure)
        holdings = self._sight.holdings
        fetching = sorted(name for name, specs in holdings.items() if pool.spec not in specs)
        if len(fetching) == len(holdings):
            failure = "no gateway that has its files answers"
            return self._abandon(id, failure) if self._has_lasted("no files", id) else Step(failure)
        return Step(f"gateways are fetching it: {', '.join(fetching)}") if fetching else None

    def _await_machines(self, id: str, pool: Pool) -> Step | None:
        sight, (own, moving) = self._sight, self._workers_of(id)
        if moving and not sight.sound_rings(id):
            # One that has the files begins to leave at once, unless its agent has hung.
            staying = [
                each
                for each in filter(None, map(sight.present.get, moving))
                if each.fetched_spec == pool.spec and not each.draining
            ]
            are_too_few = len(own) + len(moving) - len(staying) < sight.planning[pool.spec].stages
            if self._has_lasted("lacking", id, are_too_few and pool.phase is Phase.SWITCHING):
                return self._abandon(id, "too few of its workers start; see each one's worker.log")
            return Step(f"machines are moving to it: {', '.join(moving)}")
        has_begun = any(assignment.pool == id for assignment in sight.catalog.assignments.values())
        is_settled = pool.phase is Phase.SWITCHING or sight.is_at_rest or self._has_lasted("restless", id)
        # A pool that has lost the machines that it began on may be what kills them.
        is_suspect = has_begun and any(map(sight.sound_rings, sight.replaced_by(id)))
        may_interrupt = pool.may_interrupt and is_settled and not is_suspect
        found = staff(id, pool, own, sight, Loss.SERVICE if may_interrupt else Loss.RING)
        if found.loss is Loss.SERVICE:
            return self._take_last_ring(id, pool, own, found.recruits)
        if found.lack is None:
            more = [] if has_begun else further_rings(id, found.recruits, sight)
            return self._assign(found.recruits + more, id)
        awaits_joiners = pool.is_from_serve and not has_begun
        if self._has_lasted("lacking", id, not awaits_joiners):
            return self._abandon(id, found.lack)
        return Step(found.lack, is_stuck=True) if is_settled else Step("waiting for the workers to start")

    def _take_last_ring(self, id: str, pool: Pool, own: list[Member], cheapest: list[str]) -> Step | None:
        sight, has = self._sight, [each.peer.name for each in own]
        late = {name for name, each in sight.present.items() if each.fetched_spec != pool.spec} - set(has)
        recruits = staff(id, pool, own, sight, Loss.SERVICE, barring=late).recruits or cheapest
        may_hide_streams = self._has_restarting_coordinator(id)
        if pool.phase is Phase.STARTING:
            if fetching := ", ".join(sorted(late.intersection(recruits))):
                if self._has_lasted("unfetched", id):
                    return self._abandon(id, f"{fetching} could not fetch its files; see the terminal there")
                return Step(f"workers are fetching it: {fetching}")
            if not sight.views[id].gateways:
                return self._unless_idle(id, "the gateways are opening it")
            pause = "it needs the only ring's machines, so new requests wait until it serves"
            return Step(pause, interrupting(pool, has + recruits, sight))
        if self._awaits_streams(id, may_hide_streams):
            return Step("the last model is finishing its streams")
        return self._assign(recruits, id)

    def _has_restarting_coordinator(self, id: str) -> bool:
        """In a pool that this replaces. Until its fronts are back, it shows none of their streams."""
        sight, are_past = self._sight, list[bool]()
        for old in sight.replaced_by(id):
            missing = sight.missing_coordinators(old)
            are_past += (self._has_lasted("in use", f"{old} {x} coordinator") for x in missing)
            are_past += (self._has_lasted("quiet", f"{old} {x.peer}") for x in sight.views[old].gateways)
        return not all(are_past)

    def _awaits_streams(self, id: str, may_hide_streams: bool) -> bool:
        sight, replaced = self._sight, self._sight.replaced_by(id)
        is_late, is_very_late = self._has_lasted("in use", id), self._has_lasted("computing", id)
        # A coordinator that has just restarted may say so too.
        if any(map(sight.may_get_requests, replaced)):
            return not (self._has_lasted("in use", f"{id} named") or is_very_late)
        has_streams = may_hide_streams or any(map(sight.gateways_using, replaced))
        if sight.catalog.takes_over_streams(id) or not has_streams:
            return False
        is_in_repair = not (any(map(sight.sound_rings, replaced)) or self._has_lasted("absent", id))
        has_work = may_hide_streams or is_in_repair or any(map(sight.busy_rings, replaced))
        # A ring looks idle for a moment while a stream is on its way back to it.
        is_done = self._has_lasted("quiet", f"{id} work", not has_work)
        return not (is_very_late or (is_late and is_done))

    def _assign(self, machines: list[str], id: str) -> Step | None:
        return (
            Step(f"it takes {', '.join(machines)}", self._sight.catalog.post(machines, id))
            if machines
            else None
        )

    def _workers_of(self, id: str, staying: Condition = "lingering") -> tuple[list[Member], list[str]]:
        """Those that it has, and those that it may yet count on."""
        sight, moving = self._sight, []
        for machine in sight.assigned_to(id):
            if machine not in sight.views[id].members:
                condition: Condition = "vanished" if (id, machine) in self._lives else "absent"
                elsewhere = sight.present.get(machine)
                is_handing_over = elsewhere is not None and elsewhere.draining and not elsewhere.can_stay
                condition = staying if elsewhere else condition
                if is_handing_over or not self._has_lasted(condition, f"{id} {machine}"):
                    moving.append(machine)
        return sight.arrived_in(id), moving

    def _await_service(self, id: str) -> Step:
        sight, view = self._sight, self._sight.views[id]
        coordinators = [each for each in view.gateways if not each.draining]
        ready = sum(each.is_ready for each in coordinators)
        everyone = len(coordinators) + len(sight.missing_coordinators(id))
        serves = ready > 0 and bool(sight.sound_rings(id)) and not self._awaits_more_rings(id)
        is_mostly_ready = self._has_lasted("mostly ready", id, serves and 2 * ready >= everyone)
        if self._has_lasted("ready", id, serves and ready == everyone) or is_mostly_ready:
            return Step("new requests go to it", sight.catalog.advance([id], Phase.SWITCHING))
        if dying := self._dying_in(id):
            return self._abandon(id, f"the worker of {dying} keeps stopping; see its worker.log")
        if any(each.loading and view.generation_of(each.peer) for each in view.members.values()):
            return Step("its stages are loading")
        return self._unless_idle(id, "its ring is starting")

    def _awaits_more_rings(self, id: str) -> bool:
        """Only while the last model serves."""
        sight, needs = self._sight, self._sight.planning[self._sight.catalog.pools[id].spec]
        expected = min(len(sight.assigned_to(id)), machines_asked_for(needs)) // needs.stages
        can_wait = any(map(sight.sound_rings, sight.replaced_by(id)))
        return can_wait and len(sight.sound_rings(id)) < expected and not self._has_lasted("partial", id)

    def _dying_in(self, id: str) -> str | None:
        machines = self._sight.assigned_to(id)
        return next((each for each in machines if len(self._lives.get((id, each), ())) > MOST_LIVES), None)

    def _unless_idle(self, id: str, what: str) -> Step:
        if self._has_lasted("idle", id):
            return self._abandon(id, "it did not come to serve; see the gateway's and its workers' logs")
        return Step(what)

    def _confirm(self, id: str) -> Step:
        sight, coordinators = self._sight, self._sight.views[id].gateways
        switched = sum(each.is_partly_named or not each.is_unnamed for each in coordinators)
        have_most = 2 * switched > len(coordinators) + len(sight.missing_coordinators(id))
        is_due, shape = self._has_lasted("ready", id, have_most), sight.shape_of(id)
        return Step("new requests go to it", opening(sight.catalog, id, shape) if is_due and shape else None)

    def _keep(self, id: str, pool: Pool) -> Step | None:
        """Spares are the whole cluster's, so a pool that lacks any of its rings takes another's."""
        sight = self._sight
        if not (needs := sight.planning.get(pool.spec)):
            return None
        rings = sight.sound_rings(id)
        if any(len(plan.stages) >= needs.stages for plan in rings):
            return self._assign(enlarge(id, pool, sight), id) if needs.rings or needs.standby else None
        own, moving = self._workers_of(id, "unmoved")
        is_ringless = not rings and id in sight.catalog.current
        most_loss = Loss.CHANGE if self._has_lasted("ringless", id, is_ringless) else Loss.RING
        return None if moving else self._assign(staff(id, pool, own, sight, most_loss).recruits, id)

    def _retire(self, id: str, pool: Pool) -> Step:
        sight = self._sight
        kin = (each for each in sight.catalog.current.values() if each.lineage == pool.lineage)
        if {each.phase for each in kin} == {Phase.SWITCHING}:
            return Step("it stays until its successor is sure to serve")
        busy = sight.gateways_using(id)
        is_cancelled = pool.phase is Phase.CANCELLED  # Perhaps because no coordinator can open it.
        restarting = () if is_cancelled else sight.missing_coordinators(id)
        busy += [each for each in restarting if not self._has_lasted("absent", f"{id} {each} coordinator")]
        end = sight.catalog.advance([id], Phase.ABANDONED if is_cancelled else Phase.CLOSED, pool.failure)
        is_in_the_way = is_cancelled and self._starves_heir(id)
        if is_in_the_way | self._has_lasted("busy", id) | self._has_lasted("quiet", id, not busy):
            return Step(
                "it is closed, and its machines move on", end if is_cancelled else self._leaving(id, end)
            )
        if not is_cancelled and (freed := release(id, sight)).assignments:
            return Step(f"it lets {len(freed.assignments)} of its machines go", freed)
        has_streams = not is_cancelled and any(each.has_streams for each in sight.views[id].gateways)
        return (self._keep(id, pool) if has_streams else None) or Step("it is finishing its streams")

    def _starves_heir(self, id: str) -> bool:
        """Whether it has no ring for its streams, while the pool that its machines would go to lacks one."""
        sight, heir = self._sight, self._sight.catalog.heir_of(id)
        is_ringless = heir is not None and not sight.sound_rings(heir)
        return self._has_lasted("ringless", id, is_ringless) and not sight.sound_rings(id)

    def _leaving(self, id: str, end: Catalog) -> Catalog:
        """Ending a pool sends all its machines to one other. They are assigned only if that will not do."""
        sight = self._sight
        ended, moves = sight.catalog.merge(end), bequest(id, sight.assigned_to(id), sight)
        will_do = all(ended.pool_of(machine) == each.pool for machine, each in moves.assignments.items())
        return end if will_do else end.merge(moves)
