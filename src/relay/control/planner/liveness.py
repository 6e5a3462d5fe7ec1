"""The cluster's failure detector: decides which workers to take for dead.

It weighs the suspicions that stages publish about their neighbours, lapsed leases in etcd, and what this
gateway sees for itself. Nobody is blamed during an outage, or in a ring whose batches are coming back. In a
ring with a twin a suspicion must stand for a while, because its streams have already left. So it must
after false alarms: see `Hindsight`.
"""

import math
from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from relay.cluster.plan import Member, Peer, Plan, Suspicion, View, Why
from relay.control.planner.hindsight import Hindsight
from relay.control.stopwatch import Stopwatch
from relay.placement.monitor import Observation
from relay.placement.timing import Timing

FEW_MEMBERS = 32  # Among so few, naming the spares again at each arrival costs little.
JOINING_PAUSE_S = 2.0
TROUBLED_SHARE = 0.25  # Of a cell's rings. When more are silent at once, the cause is likely to be shared.


class Outage:
    """While most workers are unheard, and for as long again, no single worker is blamed.

    Silence then says nothing about any one of them. The time afterwards is for connections that have been
    backing off, and for writes that were on their way to etcd. Short outages may follow each other for ever,
    so they do not excuse a worker that has also been unheard for long between them. And one may never end, if
    most workers have gone deaf, so it does not excuse a worker that is long gone while any other is heard.
    """

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._clear_s = -math.inf  # When we last heard most workers.
        self._over_s = -math.inf
        self._seen_s = math.inf
        self._missed_s: dict[Peer, float] = {}  # How long each has been unheard with no such excuse.

    def is_on(self, view: View, unheard_s: Mapping[Peer, float], now_s: float) -> bool:
        """Call at every decision."""
        workers = {member.peer for member in view.members.values() if member.role == "worker"}
        # One that has lost its lease, and has long been unheard, is gone rather than cut off.
        workers |= {peer for peer, seconds in unheard_s.items() if seconds < self._timing.distrust_s}
        are_most_heard = 2 * len(workers & unheard_s.keys()) <= len(workers)
        was_clear = are_most_heard and self._clear_s == self._seen_s
        gone = unheard_s.keys() - workers if workers - unheard_s.keys() else set()
        passed_s = max(now_s - self._seen_s, 0)
        self._missed_s = {
            peer: self._missed_s.get(peer, 0) + passed_s * (was_clear or peer in gone) for peer in unheard_s
        }
        self._seen_s = now_s
        if are_most_heard or self._clear_s == -math.inf:
            self._clear_s = now_s
        else:
            back_off_s = min(now_s - self._clear_s, self._timing.lease_s)
            self._over_s = max(self._over_s, now_s + back_off_s + self._timing.first_contact_s)
        return now_s < self._over_s

    def explains(self, plan: Plan) -> bool:
        return all(self._missed_s.get(spec.worker, 0) < self._timing.distrust_s for spec in plan.stages)


class _Accusation(NamedTuple):
    accuser: Peer
    suspicion: Suspicion


class _Blame(NamedTuple):
    at_s: float
    was_heard: bool  # If so it was alive, and the fault was its speed or its links.


class Liveness:
    def __init__(self, timing: Timing) -> None:
        self.seen, self._timing = Observation(), timing
        self._view = View()
        self._now_s = 0.0
        self._outage, self.hindsight = Outage(timing), Hindsight(timing)
        self._arrived_s: dict[Peer, float] = {}
        self._most_members, self._unsettled_s = FEW_MEMBERS, -math.inf
        self._absent = Stopwatch[Peer]()
        self._draining = Stopwatch[Peer]()
        self._generations = Stopwatch[int]()
        self._standing = Stopwatch[_Accusation]()
        self._believed_s: dict[_Accusation, float] = {}  # When each of a live worker was last acted on.
        self._blamed: set[Peer] = set()
        self._silent_culprits: set[Peer] = set()  # Unheard ever since they were blamed.
        self._stragglers: set[Peer] = set()
        self._history: dict[Peer, _Blame] = {}
        self._died_loading_s: dict[str, float] = {}  # By name, since the next life may well do the same.
        self._gateways: list[Peer] = []
        self._live_sites: set[str] = set()  # Cities in which some worker is heard.
        self._cut_off_sites: set[str] = set()  # Where several stages have lately been blamed at once.

    def observe(self, view: View, seen: Observation, now_s: float) -> None:
        self._note_deaths(view, now_s)
        self.hindsight.observe(view, seen, now_s)
        self._view, self.seen, self._now_s = view, seen, now_s
        if len(view.members) > self._most_members or _is_troubled(view, seen):
            self._most_members, self._unsettled_s = max(len(view.members), self._most_members), now_s
        self._arrived_s = {m.peer: self._arrived_s.get(m.peer, now_s) for m in view.members.values()}
        workers = (member.peer for member in view.members.values() if member.role == "worker")
        self._live_sites = {peer.site for peer in workers if peer not in seen.unheard_s}
        self._gateways = [member.peer for member in view.members.values() if member.role == "gateway"]
        self._generations.observe((plan.generation for plan in view.plans.values()), now_s)
        self._draining.observe((member.peer for member in view.members.values() if member.draining), now_s)
        excused = self._outage.is_on(view, seen.unheard_s, now_s)
        silent = [plan for plan in view.plans.values() if not seen.is_answering(plan)]
        silent = [plan for plan in silent if not (excused and self._outage.explains(plan))]
        self._absent.observe((s.worker for p in silent for s in p.stages if not self.member(s.worker)), now_s)
        generations = {plan.generation for plan in silent}
        accusers = (member for member in view.members.values() if member.peer not in seen.deaf)
        made = (_Accusation(member.peer, each) for member in accusers for each in member.suspicions)
        self._standing.observe((each for each in made if each.suspicion.generation in generations), now_s)
        self._blamed = {
            peer
            for plan in silent
            for stage in range(len(plan.stages))
            if (peer := self._culprit(plan, stage))
        }
        self._stragglers = set() if excused or self.is_unsettled else set(self.hindsight.stragglers())
        self._remember(now_s)

    def member(self, peer: Peer) -> Member | None:
        member = self._view.members.get(peer.name)
        return member if member and member.peer == peer else None

    def is_lost(self, peer: Peer) -> bool:
        """Whether an assigned worker must be taken for dead."""
        # Heartbeats find a dead stage long before its lease lapses, so a lapse alone more likely means that
        # etcd was in trouble. Then many lapse at once, and their owners are about to register again.
        restarted = peer.name in self._view.members and not self.member(peer)
        return restarted or self._absent.seconds.get(peer, 0) >= self._timing.lease_s or peer in self._blamed

    def fault_of(self, peer: Peer) -> Why | None:
        """Why an assigned worker should lose its stage, if it should."""
        if not self.member(peer):
            return "gone"
        # A straggler on a slow path is unheard for moments. As "silent", it would soon get its stage back.
        if peer in self._blamed or (self.fell_with_its_site(peer) and not self.is_straggler(peer)):
            return "silent"
        if self.is_draining(peer):
            return "drained"
        return "slow" if self.is_straggler(peer) else None

    def may_be_gone(self, peer: Peer) -> bool:
        """Whether it is unheard, unless its lease has lasted for long enough to show that it lives."""
        unheard_s = self.seen.unheard_s.get(peer, 0 if peer in self.seen.unmet else None)
        return unheard_s is not None and (unheard_s < self._timing.distrust_s or not self.member(peer))

    def is_draining(self, peer: Peer) -> bool:
        member = self.member(peer)
        return member is not None and member.draining

    def draining_for_s(self, peer: Peer) -> float:
        return self._draining.seconds.get(peer, 0)

    def is_hidden_from_a_gateway(self, plan: Plan) -> bool:
        """Whether one suspects a ring that we hear answering. It can tell neither idleness nor stragglers."""
        gateways = filter(None, map(self.member, self._gateways))
        suspected = {each.generation for member in gateways for each in member.suspicions}
        return plan.generation in suspected and self.seen.is_answering(plan)

    def is_straggler(self, peer: Peer) -> bool:
        return peer in self._stragglers

    def is_trusted(self, peer: Peer) -> bool:
        return not self._was_lately_blamed(peer) and peer not in self.seen.unheard_s

    def fell_with_its_site(self, peer: Peer) -> bool:
        """Whether its whole city is unheard. Spares there still hold leases, but are not worth a try."""
        return peer in self.seen.unheard_s and peer.site not in self._live_sites

    def fell_with(self, peer: Peer, ring: Plan) -> bool:
        """Likewise, but for a city that has only just gone quiet, long after its ring broke."""
        broken_s = max(self.seen.unheard_s.get(spec.worker, 0) for spec in ring.stages)
        least_s = min(broken_s / 2, self._timing.suspect_s)
        return self.fell_with_its_site(peer) and self.seen.unheard_s[peer] >= least_s

    def is_hopeless(self, peer: Peer) -> bool:
        """Whether the worker should not be tried even as a last resort.

        Each try would put off the merging of broken rings. A city may be hopeless although the gateway hears
        it, if its neighbours in the rings cannot reach it. One that has failed a stage, and has not
        been heard since, is tried again only if no ring is serving.
        """
        is_cut_off = peer.site in self._cut_off_sites and self._was_lately_blamed(peer)
        is_any_up = any(self.seen.policy(plan).is_up for plan in self._view.plans.values())
        is_useless = peer in self._silent_culprits and is_any_up
        return is_cut_off or is_useless or self.fell_with_its_site(peer)

    def live_culprits(self, site: str) -> int:
        """How many workers there have lately been blamed though alive. Several mean bad links."""
        return sum(blame.was_heard and peer.site == site for peer, blame in self._history.items())

    def doubt(self, peer: Peer, *, has_the_pages: bool) -> tuple[bool, bool, float, bool]:
        """A sort key that puts the worker likeliest to work first. A partner is worth a try after its ban."""
        blame = self._history.get(peer)
        is_forgiven = has_the_pages and self.hindsight.may_return(peer)
        if blame and blame.was_heard:
            held_against = not (is_forgiven and self.is_trusted(peer))
        else:  # It was only silent, and a partner has since been heard taking the pages.
            held_against = not ((has_the_pages and peer not in self.seen.unheard_s) or self.is_trusted(peer))
        blamed_s = blame.at_s if blame and held_against else -math.inf
        may_never_load = peer.name in self._died_loading_s
        is_unheard = peer in self.seen.unheard_s or peer in self.seen.unmet
        return is_unheard, may_never_load, blamed_s, self.live_culprits(peer.site) > 1 and not is_forgiven

    @property
    def is_unsettled(self) -> bool:
        """Whether a large cell is growing, or many of its rings are silent. A restart is no growth.

        Every change of plan is work for every node. So those that can wait do, or they feed an overload.
        """
        return self._now_s - self._unsettled_s < JOINING_PAUSE_S

    def present_for_s(self, peer: Peer) -> float:
        return self._now_s - self._arrived_s[peer]

    def age_s(self, plan: Plan) -> float:
        return self._generations.seconds.get(plan.generation, 0)

    def _note_deaths(self, view: View, now_s: float) -> None:
        """A machine that died as it loaded is doubted until it has loaded."""
        for name, was in self._view.members.items():
            if was.loading and (name not in view.members or view.members[name].peer != was.peer):
                self._died_loading_s[name] = now_s
        loaded = {name for name, member in view.members.items() if not member.loading}
        self._died_loading_s = {
            name: at_s
            for name, at_s in self._died_loading_s.items()
            if name not in loaded and (name in view.members or now_s - at_s < self._timing.memory_s)
        }

    def _was_lately_blamed(self, peer: Peer) -> bool:
        return peer in self._history and self._now_s - self._history[peer].at_s < self._timing.distrust_s

    def _culprit(self, plan: Plan, stage: int) -> Peer | None:
        """Who is to blame, if the nodes that this stage sends to have stopped hearing it."""
        before, suspect, after = (plan.stages[(stage + n) % len(plan.stages)].worker for n in (-1, 0, 1))
        suspicion, standing_s = Suspicion(plan.generation, suspect), self._standing.seconds
        is_surrounded = (
            _Accusation(before, suspicion) in standing_s or before == suspect or before in self.seen.unheard_s
        )
        # Indexing a large vocabulary holds the interpreter, and so stops its heartbeats.
        is_loading = (member := self.member(suspect)) is not None and member.loading
        is_loading &= not self.seen.policy(plan).is_up
        grace_s = self._timing.lease_s if is_loading else self._grace_s(plan, is_surrounded)
        if self._has_stood(accusation := _Accusation(after, suspicion), grace_s):
            if member and suspect not in self.seen.unheard_s:  # Missing the dead shows no deafness.
                self._believed_s[accusation] = self._now_s
            return after if self._is_deaf(accusation) else suspect
        # One gateway's suspicion may be its own fault, so all must agree, but those that fell with it.
        has_fallen = self.fell_with_its_site(suspect) and bool(self._live_sites)
        voters = [each for each in self._gateways if not (has_fallen and each.site == suspect.site)]
        votes = [self._has_stood(_Accusation(each, suspicion), grace_s) for each in voters or self._gateways]
        return suspect if votes and all(votes) else None

    def _has_stood(self, accusation: _Accusation, grace_s: float) -> bool:
        standing_s = self._standing.seconds.get(accusation, -math.inf)
        return standing_s >= grace_s and not self.hindsight.is_too_soon(*accusation, standing_s)

    def _grace_s(self, plan: Plan, is_surrounded: bool) -> float:
        """How long a suspicion must stand. Without a working twin streams are waiting, so not at all.

        The exception is a stage that its other neighbour still hears. It is alive, and a link that has failed
        both twins would fail their replacements too.
        """
        twin = self._view.plans.get(plan.twin) if plan.twin is not None else None
        if twin is None or (is_surrounded and not self.seen.is_answering(twin)):
            return 0.0
        return self._timing.twin_grace_s

    def _is_deaf(self, accusation: _Accusation) -> bool:
        """Whether the accuser is at fault itself, since the suspect is alive.

        Either we have long been unable to hear the accuser, or it now also accuses a replacement.
        """
        accuser, suspicion = accusation
        suspect = self.member(suspicion.suspect)
        if (
            suspect is None
            or suspect.peer in self.seen.unheard_s
            or suspect.version_seen < suspicion.generation
        ):
            return False
        if self.seen.unheard_s.get(accuser, 0) >= self._timing.distrust_s:
            return True
        return any(a.accuser == accuser and a.suspicion.suspect != suspect.peer for a in self._believed_s)

    def _remember(self, now_s: float) -> None:
        self._believed_s = {
            a: at_s for a, at_s in self._believed_s.items() if now_s - at_s < self._timing.distrust_s
        }
        self._history = {
            p: blame for p, blame in self._history.items() if now_s - blame.at_s < self._timing.memory_s
        }
        for peer in self._blamed | self._stragglers:
            self._history[peer] = _Blame(now_s, was_heard=peer not in self.seen.unheard_s)
        self._silent_culprits = (self._silent_culprits | self._blamed) & self.seen.unheard_s.keys()
        self._cut_off_sites &= {peer.site for peer in self._history if self._was_lately_blamed(peer)}
        blamed = Counter(peer.site for peer in self._blamed)
        self._cut_off_sites |= {site for site, count in blamed.items() if count > 1}


def _is_troubled(view: View, seen: Observation) -> bool:
    rings = [plan for plan in view.plans.values() if plan.stages]
    silent = sum(not seen.is_answering(plan) for plan in rings)
    return len(view.members) > FEW_MEMBERS and silent > max(TROUBLED_SHARE * len(rings), 2)
