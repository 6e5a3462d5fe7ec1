"""Elects one gateway's planner, and commits its decisions to etcd.

Every gateway plans, so each has the history that planning needs; the elected one commits, and any may
commit a repair. Whatever can wait is left to the elected one, since two that saw it differently would undo
each other's moves. A commit is one transaction that holds only if the election and every plan are as the
planner saw them, so two planners that commit at once can do no harm.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from typing import Literal

import structlog

from relay.cluster.plan import Member, Plan, View
from relay.control import keys
from relay.control.etcd.bodies import EtcdError, Snapshot, last_changed_at, put, unchanged_since
from relay.control.fingerprint import differences, workers_share
from relay.control.membership import Membership
from relay.control.plan_memory import PlanMemory
from relay.control.planner.planner import Planner
from relay.control.stopwatch import Stopwatch
from relay.placement.monitor import Observation

TICK_S = 0.1
# The elected planner may have died with the stage, and streams are waiting. So the other gateways leave a
# repair to it only until their next tick. That is long enough for one that has just woken from a pause to get
# a fresh view.
DEPOSE_AFTER_S = TICK_S / 2

log = structlog.get_logger()


Holder = Literal["us", "another", "nobody"]  # Who holds the election.


class Candidacy:
    """One gateway's planner, and the rule for when it may commit. No I/O."""

    def __init__(
        self, planner: Planner, observe: Callable[[], Observation], saved: Mapping[int, Plan] | None = None
    ) -> None:
        self._planner, self._observe = planner, observe
        self._unrepaired = Stopwatch[int]()  # By generation.
        self._memory = PlanMemory(planner.settings.version_horizon, saved or {})

    def proposal(
        self, view: View, holder: Holder, now_s: float, removed: Container[str] = ()
    ) -> list[Plan] | None:
        """What to commit, if anything. Committing takes the election, even with no plans."""
        seen = self._observe()
        if corrections := self._memory.corrections(view, seen.unheard_s):
            return corrections  # Whoever holds the election may not remember.
        plans = self._planner.decide(view, seen, now_s, removed)
        overdue = self._is_repair_overdue(view, plans, now_s)
        if holder == "us":
            return plans or None
        return plans if holder == "nobody" or overdue else None

    def _is_repair_overdue(self, view: View, plans: Sequence[Plan], now_s: float) -> bool:
        changes = ((view.plans.get(plan.ring), plan) for plan in plans if plan.stages)
        due = [
            old.generation
            for old, new in changes
            if old and old.stages and self._planner.cannot_wait(old, new)
        ]
        self._unrepaired.observe(due, now_s)
        return bool(self._unrepaired.past(DEPOSE_AFTER_S))


def dissent(me: Member, view: View) -> list[str]:
    """How a gateway differs from most of its pool's. Such a one neither plans nor serves, but is counted."""
    gateways = [me, *(each for each in view.gateways if each.peer.name != me.peer.name)]
    if len(votes := Counter(each.fingerprint for each in gateways)) == 1:
        return []
    workers = [member for member in view.members.values() if member.role == "worker"]

    def support(fingerprint: str) -> tuple[int, bool, int, str]:
        """In a tie of gateways, the side that has a ring, and then that with more workers."""
        agreeing = sum(count for other, count in votes.items() if not differences(fingerprint, [other]))
        own = [each for each in workers if not differences(workers_share(fingerprint), [each.fingerprint])]
        return agreeing, any(view.generation_of(each.peer) for each in own), len(own), fingerprint

    return differences(me.fingerprint, [max(votes, key=support)])


async def run_planner(
    membership: Membership, candidacy: Candidacy, gone: Callable[[], Container[str]] | None = None
) -> None:
    """Plan on every tick and every new view. Never returns. `membership` must be running.

    No ring waits for the nodes that are `gone`: by default, those that an operator has removed.
    """
    gone, view, dissents, refusal = gone or membership.host.removed, None, False, ""
    while True:
        membership.changed.clear()
        if view is not membership.view:
            dissents = bool(dissent(membership.member, membership.view))
        seen, view, now_s = membership.snapshot, membership.view, membership.host.now_s()
        plans = None if dissents else candidacy.proposal(view, _holder(membership, seen), now_s, gone())
        if plans is not None:
            try:
                await commit(membership, seen, plans)
                await membership.until_changed(seen, lambda key: not key.startswith(keys.MEMBERS))
                refusal = ""
            except EtcdError as error:
                if refusal != (refusal := str(error)):
                    log.warning("etcd did not take the plans; trying again", reason=refusal)
        with suppress(TimeoutError):
            async with asyncio.timeout(TICK_S):
                await membership.changed.wait()


def _holder(membership: Membership, seen: Snapshot) -> Holder:
    if (election := seen.entries.get(keys.PLANNER)) is None:
        return "nobody"
    if election.lease == membership.lease:
        return "us"
    holder = membership.view.members.get(election.value.decode(errors="replace"))
    is_odd = holder and differences(membership.member.fingerprint, [holder.fingerprint])
    return "nobody" if is_odd else "another"


async def commit(membership: Membership, seen: Snapshot, plans: Sequence[Plan]) -> None:
    """Take the election and write `plans`, unless the election or any plan has changed since `seen`."""
    election = seen.entries.get(keys.PLANNER)
    conditions = [
        last_changed_at(keys.PLANNER, election.mod_revision if election else 0),
        unchanged_since(keys.PLANS, seen.revision),
    ]
    writes = [put(keys.plan_key(plan.ring), keys.encode(plan)) for plan in plans]
    if _holder(membership, seen) != "us":
        writes.append(put(keys.PLANNER, membership.member.peer.name.encode(), membership.lease))
    await membership.etcd.transact(conditions, writes, keys.PLANNER, urgent=True)
    for plan in plans:
        workers = [spec.worker.name for spec in plan.stages]
        log.info("plan proposed", ring=plan.ring, version=plan.version, workers=workers)
