"""What earlier replacements turned out to be worth, so that one which did not help is not made again.

Nothing here puts off the first replacement for any fault, and every wait that it asks for has a bound.
Each plan says why its workers were replaced, so every gateway learns the same, whichever of them wrote it.
"""

import math
from collections.abc import Iterator, Set
from typing import NamedTuple

from relay.cluster.plan import Peer, Plan, Suspicion, View, Why
from relay.control.stopwatch import Stopwatch
from relay.placement.monitor import Observation
from relay.placement.states import State
from relay.placement.timing import Timing

GROWTH = 4  # Each ban on the same thing is this many times as long as the last.
LONGEST_BAN_S = 3600.0
UNSTEADY_S = 30.0  # Half the time in which a stage is to go home (P47).
LONGEST_PAUSERS_BAN_S = 40.0  # From its last pause. The rest of that time is for the handover.
STRAGGLERS_BAN_S = 300.0  # A spare computes nothing, so only another try can show that it is quick again.


class _Ban(NamedTuple):
    from_s: float = -math.inf
    length_s: float = 0

    def holds(self, now_s: float) -> bool:
        return now_s < self.from_s + self.length_s

    def again(self, first_s: float, now_s: float, longest_s: float = LONGEST_BAN_S) -> "_Ban":
        """It never becomes shorter."""
        return _Ban(now_s, max(min(GROWTH * self.length_s, longest_s), first_s, self.length_s))


class Hindsight:
    """A *false alarm* is a stage that lost its place for a silence, and was soon found to be alive."""

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._view, self._seen, self._now_s = View(), Observation(), 0.0
        self._suspicions: Set[Suspicion] = frozenset()
        self._served: set[int] = set()  # Generations that have answered.
        self._woke_s: dict[Peer, float] = {}  # When each last ended a short silence.
        self._ousted_s: dict[Peer, float] = {}  # Suspects that have just lost their places, and may yet wake.
        self._wait_s = (
            0.0  # It doubles at each false alarm, and lasts while silences keep ending by themselves.
        )
        self._alarmed_s = -math.inf
        self._unsteady_s: dict[str, float] = {}  # By city: its latest short silence or false alarm.
        self._workers: dict[Peer, _Ban] = {}  # From getting a stage back.
        self._stages: dict[tuple[int, int], _Ban] = {}  # From losing another straggler. By ring and stage.
        self._at_work = Stopwatch[int]()  # Rings that have streams, and no straggler.

    def observe(self, view: View, seen: Observation, now_s: float) -> None:
        self._now_s = now_s
        for peer in self._seen.unheard_s.keys() - seen.unheard_s.keys():
            if self._seen.unheard_s[peer] < self._timing.confirm_s:
                self._woke_s[peer] = self._unsteady_s[peer.site] = self._alarmed_s = now_s
        for plan, stage, why in self._replaced(view):
            self._note_replacement(plan, stage, why, seen)
        for peer in [peer for peer, at_s in self._ousted_s.items() if self._woke_since(peer, at_s)]:
            self._note_false_alarm(peer)
        generations = {plan.generation for plan in view.plans.values()}
        suspicions = {each for member in view.members.values() for each in member.suspicions}
        if any(each.generation in generations for each in self._suspicions - suspicions):
            self._alarmed_s = now_s
        self._served &= generations
        self._served |= {plan.generation for plan in view.plans.values() if seen.is_answering(plan)}
        self._view, self._seen, self._suspicions = view, seen, suspicions
        self._forget()

    def is_too_soon(self, accuser: Peer, suspicion: Suspicion, standing_s: float) -> bool:
        """Whether a suspicion may be one more false alarm, and must stand for longer.

        A worker that has not been pausing gets only the shortest wait, whatever the others have done.
        """
        suspect, timing = suspicion.suspect, self._timing
        is_killed = suspect in self._seen.unmet and suspect in self._seen.unheard_s  # A pause closes no link.
        if not self._wait_s or is_killed or standing_s >= timing.confirm_s:
            return False
        if suspect in self._woke_s:
            wait_s = self._wait_s
        elif suspect in self._seen.unheard_s:
            wait_s = timing.retry_s
        elif suspicion.generation in self._served:
            wait_s = min(self._wait_s, timing.straggle_s)  # A link between two workers may be flapping.
        else:
            return False
        # An accuser that is paused cannot withdraw, and one that has just woken has yet to.
        if accuser in self._seen.unheard_s and suspect not in self._seen.unheard_s:
            return True
        woke_s = max(self._woke_s.get(peer, -math.inf) for peer in (accuser, suspect))
        return min(standing_s, self._now_s - woke_s) < wait_s

    def expects_false_alarms(self, site: str) -> bool:
        """Whether there have been some, and a machine in this city has lately paused or been accused."""
        return self._wait_s > 0 and site in self._unsteady_s

    def may_return(self, peer: Peer) -> bool:
        """Whether a stage that works may be given to it. One that is lost goes to anyone."""
        banned_there = [
            p for p, ban in self._workers.items() if p.site == peer.site and ban.holds(self._now_s)
        ]
        if len(banned_there) > 1:
            return False  # The fault may be the city's.
        ban = self._workers.get(peer, _Ban())
        return not ban._replace(from_s=max(ban.from_s, self._woke_s.get(peer, -math.inf))).holds(self._now_s)

    def stragglers(self) -> Iterator[Peer]:
        """Less those that have just replaced another, since the cause may lie in the stage's work."""
        for plan in self._view.plans.values():
            for stage, spec in enumerate(plan.stages):
                is_banned = self._stages.get((plan.ring, stage), _Ban()).holds(self._now_s)
                if spec.worker in self._seen.stragglers and not is_banned:
                    yield spec.worker

    def _replaced(self, view: View) -> Iterator[tuple[Plan, int, Why]]:
        for ring, old in self._view.plans.items():
            if (new := view.plans.get(ring)) and new.generation != old.generation:
                for stage, (was, now) in enumerate(zip(old.stages, new.stages, strict=False)):
                    if was.worker != now.worker and now.replaced and now.replaced.name == was.worker.name:
                        yield old, stage, now.replaced.why

    def _note_replacement(self, plan: Plan, stage: int, why: Why, seen: Observation) -> None:
        peer, place, now_s = plan.stages[stage].worker, (plan.ring, stage), self._now_s
        if why == "silent":
            self._ousted_s[peer] = now_s
            if plan.generation in self._served and peer not in seen.unheard_s:
                self._note_false_alarm(peer)
        elif why == "slow":
            self._workers[peer] = self._workers.get(peer, _Ban()).again(STRAGGLERS_BAN_S, now_s)
            self._stages[place] = self._stages.get(place, _Ban()).again(self._timing.trial_s, now_s)

    def _woke_since(self, peer: Peer, ousted_s: float) -> bool:
        """Word from etcd may come after the silence that it tells of has ended."""
        return self._woke_s.get(peer, -math.inf) > ousted_s - self._timing.retry_s

    def _note_false_alarm(self, peer: Peer) -> None:
        del self._ousted_s[peer]
        timing, now_s = self._timing, self._now_s
        self._wait_s = min(max(2 * self._wait_s, timing.retry_s), timing.twin_grace_s)
        self._unsteady_s[peer.site] = self._alarmed_s = now_s
        ban = self._workers.get(peer, _Ban())
        self._workers[peer] = ban.again(timing.distrust_s, now_s, LONGEST_PAUSERS_BAN_S)

    def _forget(self) -> None:
        timing, now_s, seen = self._timing, self._now_s, self._seen
        if now_s - self._alarmed_s > timing.memory_s:
            self._wait_s = 0
        self._woke_s = {peer: at_s for peer, at_s in self._woke_s.items() if now_s - at_s < timing.memory_s}
        self._unsteady_s = {s: at_s for s, at_s in self._unsteady_s.items() if now_s - at_s < UNSTEADY_S}
        self._ousted_s = {p: at_s for p, at_s in self._ousted_s.items() if now_s - at_s < timing.confirm_s}
        self._workers = {p: ban for p, ban in self._workers.items() if ban.holds(now_s - LONGEST_BAN_S)}
        busy = (plan for plan in self._view.plans.values() if plan.generation not in seen.idle)
        self._at_work.observe((p.ring for p in busy if seen.states.get(p.generation) is State.SERVING), now_s)
        cured = self._at_work.past(timing.trial_s)
        self._stages = {
            (ring, stage): ban
            for (ring, stage), ban in self._stages.items()
            if ring not in cured and ban.holds(now_s - LONGEST_BAN_S)
        }
