"""A worker's place in the cluster: which seat the plans give it, and so whom it talks to and guards.

Plans name one life of a process, so a worker that restarts has no place until it is given one. One
that wakes from a pause still believes in its old seat, but the others' generation has moved on.
"""

from typing import NamedTuple

from relay.cluster.plan import Peer, Plan, Seat
from relay.worker.sentry import Sentry


class Assignment(NamedTuple):
    plan: Plan
    stage: int
    standing_by: bool

    @property
    def seat(self) -> Seat:
        return self.plan.seats[self.stage]

    def neighbour(self, offset: int) -> Seat | None:
        seats = self.plan.seats
        return seats[(self.stage + offset) % len(seats)] if len(seats) > 1 else None


class Post:
    def __init__(self, me: Peer, suspect_after_s: float) -> None:
        self.assignment: Assignment | None = None
        self.sentry = Sentry(suspect_after_s)
        self._me = me
        self._plans: dict[int, Plan] = {}

    def learn(self, plan: Plan, now_s: float) -> bool:
        """Take a plan, from etcd or from a peer. True if the assignment has changed."""
        if plan.ring in self._plans and plan.version <= self._plans[plan.ring].version:
            return False
        self._plans[plan.ring] = plan
        before, self.assignment = self.assignment, self._find_assignment()
        if self.assignment == before:
            return False
        generation = self.assignment.plan.generation if self.assignment else 0
        self.sentry.guard(generation, self._previous_stage, self.next_stage, now_s)
        return True

    def _find_assignment(self) -> Assignment | None:
        for plan in sorted(self._plans.values(), key=lambda plan: -plan.version):
            for stage, seat in enumerate(plan.seats):
                if self._me in (seat.worker, seat.standby):
                    return Assignment(plan, stage, standing_by=seat.worker != self._me)
        return None

    @property
    def _previous_stage(self) -> Peer | None:
        previous = self.assignment and not self.assignment.standing_by and self.assignment.neighbour(-1)
        return previous.worker if previous else None

    @property
    def next_stage(self) -> Peer | None:
        following = self.assignment and self.assignment.neighbour(1)
        return following.worker if following else None

    @property
    def standby(self) -> Peer | None:
        return self.assignment.seat.standby if self.assignment and not self.assignment.standing_by else None

    @property
    def downstream(self) -> set[Peer]:
        """Who takes our windows, or would after a failover: a standby's links are opened early."""
        following = self.assignment and self.assignment.neighbour(1)
        return {peer for peer in (following.worker, following.standby) if peer} if following else set()

    @property
    def peers(self) -> set[Peer]:
        """Whom to keep a link to. The link to the stage before us is only for its beats."""
        return self.downstream | {peer for peer in (self.standby, self._previous_stage) if peer}
