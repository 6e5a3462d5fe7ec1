"""The cluster's failure detector: decides which workers to take for dead.

It weighs the suspicions that stages publish about their neighbours, lapsed leases in etcd, and what this
gateway sees for itself. Nobody is blamed during an outage, or in a ring whose batches are coming back. In a
ring with a twin a suspicion must stand for a while, because its streams have already left.
"""

import math
from collections import Counter
from collections.abc import Mapping, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from relay.control.heartbeat import DEAD_LINK_S, FIRST_CONTACT_S
from relay.control.plan import Member, Peer, Plan, Suspicion, View
from relay.control.stopwatch import Stopwatch

# A blamed worker is distrusted for this long, which outlasts the lease of a dead or paused one.
SUSPECTED_FOR_S = 10.0
# Heartbeats find a dead stage long before its lease lapses, so a lapse alone more likely means that
# etcd was in trouble. Then many lapse at once, and their owners are about to register again.
ABSENT_GRACE_S = 5.0
PATIENCE_S = 2.5  # How long a suspicion must stand, in a ring with a twin.
LOADING_PATIENCE_S = 5.0  # Indexing a large vocabulary holds the interpreter, and so stops its heartbeats.
REMEMBERED_S = 60.0  # How long blame counts against a worker when a spare is chosen.
GONE_S = 10.0  # A worker that is this long unheard, and has lost its lease, is gone rather than cut off.


@dataclass(frozen=True, slots=True)
class Observation:
    """What a gateway sees for itself, on its own links. Unlike what etcd says, it is never late."""

    unheard_s: Mapping[Peer, float] = field(default_factory=dict)  # The workers that have fallen silent.
    answering: Set[int] = frozenset()  # Generations whose batches are coming back...
    idle: Set[int] = frozenset()  # ...and those of them that hold no sequence.
    limping: Set[Peer] = frozenset()  # Stages that work, but have long been far too slow.


class Outage:
    """While most workers are unheard, and for as long again, no single worker is blamed.

    Silence then says nothing about any one of them. The time afterwards is for connections that have been
    backing off, and for writes that were on their way to etcd.
    """

    def __init__(self) -> None:
        self._clear_s: float | None = None  # When we last heard most workers.
        self._over_s = -math.inf

    def is_on(self, view: View, unheard_s: Mapping[Peer, float], now_s: float) -> bool:
        """Call at every decision."""
        workers = {member.peer for member in view.members.values() if member.role == "worker"}
        workers |= {peer for peer, seconds in unheard_s.items() if seconds < GONE_S}
        if self._clear_s is None or 2 * len(workers & unheard_s.keys()) <= len(workers):
            self._clear_s = now_s
        else:
            self._over_s = max(
                self._over_s, now_s + min(now_s - self._clear_s, DEAD_LINK_S) + FIRST_CONTACT_S
            )
        return now_s < self._over_s


class _Accusation(NamedTuple):
    accuser: Peer
    suspicion: Suspicion


class _Blame(NamedTuple):
    at_s: float
    was_heard: bool  # If so it was alive, and the fault was its speed or its links.


class Liveness:
    def __init__(self) -> None:
        self.seen = Observation()
        self._view = View()
        self._now_s = 0.0
        self._outage = Outage()
        self._arrived_s: dict[Peer, float] = {}
        self._absent = Stopwatch[Peer]()
        self._generations = Stopwatch[int]()
        self._standing = Stopwatch[_Accusation]()
        self._believed_s: dict[_Accusation, float] = {}  # When each accusation was last acted on.
        self._blamed: set[Peer] = set()
        self._limping: set[Peer] = set()
        self._history: dict[Peer, _Blame] = {}
        self._live_sites: set[str] = set()  # Cities in which some worker is heard.
        self._cut_off_sites: set[str] = set()  # Where several stages have lately been blamed at once.

    def observe(self, view: View, seen: Observation, now_s: float) -> None:
        self._view, self.seen, self._now_s = view, seen, now_s
        self._arrived_s = {m.peer: self._arrived_s.get(m.peer, now_s) for m in view.members.values()}
        workers = (member.peer for member in view.members.values() if member.role == "worker")
        self._live_sites = {peer.site for peer in workers if peer not in seen.unheard_s}
        self._generations.observe((plan.generation for plan in view.plans.values()), now_s)
        excused = self._outage.is_on(view, seen.unheard_s, now_s)
        silent = [] if excused else [p for p in view.plans.values() if p.generation not in seen.answering]
        self._absent.observe((s.worker for p in silent for s in p.stages if not self.member(s.worker)), now_s)
        generations = {plan.generation for plan in silent}
        made = (_Accusation(m.peer, each) for m in view.members.values() for each in m.suspicions)
        self._standing.observe((each for each in made if each.suspicion.generation in generations), now_s)
        self._blamed = {
            peer
            for plan in silent
            for stage in range(len(plan.stages))
            if (peer := self._culprit(plan, stage))
        }
        self._limping = set() if excused else set(seen.limping)
        self._remember(now_s)

    def member(self, peer: Peer) -> Member | None:
        member = self._view.members.get(peer.name)
        return member if member and member.peer == peer else None

    def is_lost(self, peer: Peer) -> bool:
        """Whether an assigned worker must be taken for dead."""
        restarted = peer.name in self._view.members and not self.member(peer)
        return restarted or self._absent.seconds.get(peer, 0) >= ABSENT_GRACE_S or peer in self._blamed

    def is_draining(self, peer: Peer) -> bool:
        member = self.member(peer)
        return member is not None and member.draining

    def is_limping(self, peer: Peer) -> bool:
        return peer in self._limping

    def is_trusted(self, peer: Peer) -> bool:
        return not self._was_lately_blamed(peer) and peer not in self.seen.unheard_s

    def fell_with_its_site(self, peer: Peer) -> bool:
        """Whether its whole city is unheard. Spares there still hold leases, but are not worth a try."""
        return peer in self.seen.unheard_s and peer.site not in self._live_sites

    def is_hopeless(self, peer: Peer) -> bool:
        """Whether the worker should not be tried even as a last resort.

        Each try would put off the merging of broken rings. A city may be hopeless although the gateway hears
        it, if its neighbours in the rings cannot reach it.
        """
        is_cut_off = peer.site in self._cut_off_sites and self._was_lately_blamed(peer)
        return is_cut_off or self.fell_with_its_site(peer)

    def live_culprits(self, site: str) -> int:
        """How many workers there have lately been blamed though alive. Several mean bad links."""
        return sum(blame.was_heard and peer.site == site for peer, blame in self._history.items())

    def doubt(self, peer: Peer) -> tuple[bool, float, bool]:
        """A sort key that puts the worker likeliest to work first."""
        blame = self._history.get(peer)
        held_against = blame and (blame.was_heard or not self.is_trusted(peer))
        blamed_s = blame.at_s if blame and held_against else -math.inf
        return peer in self.seen.unheard_s, blamed_s, self.live_culprits(peer.site) > 1

    def present_for_s(self, peer: Peer) -> float:
        return self._now_s - self._arrived_s[peer]

    def age_s(self, plan: Plan) -> float:
        return self._generations.seconds.get(plan.generation, 0)

    def _was_lately_blamed(self, peer: Peer) -> bool:
        return peer in self._history and self._now_s - self._history[peer].at_s < SUSPECTED_FOR_S

    def _culprit(self, plan: Plan, stage: int) -> Peer | None:
        """Who is to blame, if the nodes that this stage sends to have stopped hearing it."""
        before, suspect, after = (plan.stages[(stage + n) % len(plan.stages)].worker for n in (-1, 0, 1))
        suspicion, standing_s = Suspicion(plan.generation, suspect), self._standing.seconds
        is_surrounded = (
            _Accusation(before, suspicion) in standing_s or before == suspect or before in self.seen.unheard_s
        )
        is_loading = (member := self.member(suspect)) is not None and member.loading
        patience_s = LOADING_PATIENCE_S if is_loading else self._patience_s(plan, is_surrounded)
        if standing_s.get(accusation := _Accusation(after, suspicion), -1) >= patience_s:
            self._believed_s[accusation] = self._now_s
            return after if self._is_deaf(accusation) else suspect
        if stage == 0:  # One gateway's suspicion may be its own fault, so all must agree.
            gateways = (member.peer for member in self._view.members.values() if member.role == "gateway")
            votes_s = [standing_s.get(_Accusation(gateway, suspicion), -1) for gateway in gateways]
            return suspect if min(votes_s, default=-1) >= patience_s else None
        return None

    def _patience_s(self, plan: Plan, is_surrounded: bool) -> float:
        """How long a suspicion must stand. Without a working twin streams are waiting, so not at all.

        The exception is a stage that its other neighbour still hears. It is alive, and a link that has failed
        both twins would fail their replacements too.
        """
        twin = self._view.plans.get(plan.twin) if plan.twin is not None else None
        if twin is None or (is_surrounded and twin.generation not in self.seen.answering):
            return 0.0
        return PATIENCE_S

    def _is_deaf(self, accusation: _Accusation) -> bool:
        """Whether the accuser is at fault itself: it now also accuses a replacement that is alive."""
        accuser, suspicion = accusation
        suspect = self.member(suspicion.suspect)
        if suspect is None or suspect.version_seen < suspicion.generation:
            return False
        return any(a.accuser == accuser and a.suspicion.suspect != suspect.peer for a in self._believed_s)

    def _remember(self, now_s: float) -> None:
        self._believed_s = {a: at_s for a, at_s in self._believed_s.items() if now_s - at_s < SUSPECTED_FOR_S}
        self._history = {p: blame for p, blame in self._history.items() if now_s - blame.at_s < REMEMBERED_S}
        for peer in self._blamed | self._limping:
            self._history[peer] = _Blame(now_s, was_heard=peer not in self.seen.unheard_s)
        self._cut_off_sites &= {peer.site for peer in self._history if self._was_lately_blamed(peer)}
        blamed = Counter(peer.site for peer in self._blamed)
        self._cut_off_sites |= {site for site, count in blamed.items() if count > 1}
