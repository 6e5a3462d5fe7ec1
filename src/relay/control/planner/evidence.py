"""Whom to believe dead: what suspicions and lapsed leases add up to, now and in the recent past."""

import math
from collections import Counter
from typing import NamedTuple

from relay.control.plan import Member, Peer, Suspicion, View
from relay.control.stopwatch import Stopwatch

# Outlasts a lease, which a dead or paused worker keeps for a while.
SUSPECTED_FOR_S = 10.0
# Heartbeats find a dead stage long before its lease lapses, so a lapse alone more likely means that
# etcd was in trouble. Then many lapse at once, and their owners are about to register again.
ABSENT_GRACE_S = 5.0
# A doubtful suspicion may have been held up by an outage that is now over. If so, it is soon withdrawn.
DOUBTFUL_GRACE_S = 1.0
# If several are, there was an outage, after which other nodes' connections may back off for this long.
SETTLING_S = 5.0


class _Accusation(NamedTuple):
    accuser: Peer
    suspicion: Suspicion


class Evidence:
    def __init__(self) -> None:
        self._view = View()
        self._now_s = 0.0
        self._arrived_s: dict[Peer, float] = {}
        self._absent = Stopwatch[Peer]()
        self._standing = Stopwatch[_Accusation]()
        self._withdrawn_s: dict[Peer, float] = {}  # When each took back a doubtful suspicion.
        self._accused_s: dict[_Accusation, float] = {}  # When each was last seen standing.
        self._suspected_s: dict[Peer, float] = {}
        self._blamed: set[Peer] = set()
        self._dark_since_s: dict[str, float] = {}
        self._fallen: set[str] = set()  # Dark sites where several stages have been silent at once.

    def observe(self, view: View, now_s: float) -> None:
        self._view, self._now_s = view, now_s
        self._arrived_s = {m.peer: self._arrived_s.get(m.peer, now_s) for m in view.members.values()}
        seats = [seat for plan in view.plans.values() for seat in plan.seats]
        placed = (peer for seat in seats for peer in (seat.worker, seat.standby) if peer)
        self._absent.observe((peer for peer in placed if not self.member(peer)), now_s)
        self._accused_s = {a: at for a, at in self._accused_s.items() if now_s - at < SUSPECTED_FOR_S}
        self._suspected_s = {p: at for p, at in self._suspected_s.items() if now_s - at < SUSPECTED_FOR_S}
        self._blamed = set()
        believed = self._believed()
        self._hear_workers(believed)
        self._hear_gateways(believed)
        self._suspected_s.update(dict.fromkeys(self._blamed, now_s))
        self._find_dark_sites({seat.worker for seat in seats})

    def member(self, peer: Peer) -> Member | None:
        member = self._view.members.get(peer.name)
        return member if member and member.peer == peer else None

    def is_lost(self, peer: Peer) -> bool:
        """Whether a seated worker or a standby must be taken for dead."""
        if peer in self._absent.seconds:
            restarted = peer.name in self._view.members
            if restarted or self._absent.seconds[peer] >= ABSENT_GRACE_S:
                return True
        return peer in self._blamed

    def is_draining(self, peer: Peer) -> bool:
        member = self.member(peer)
        return member is not None and member.draining

    def is_trusted(self, peer: Peer) -> bool:
        return peer not in self._suspected_s and not self._is_in_the_dark(peer)

    def fell_with_its_site(self, peer: Peer) -> bool:
        """Not worth trying even as a last resort: each try would put off the merging of broken rings."""
        return peer.site in self._fallen and peer in self._suspected_s

    def doubt(self, peer: Peer) -> tuple[float, bool]:
        """Sorts the likeliest to be alive first."""
        return self._suspected_s.get(peer, -math.inf), self._is_in_the_dark(peer)

    def present_for_s(self, peer: Peer) -> float:
        return self._now_s - self._arrived_s[peer]

    def _believed(self) -> list[_Accusation]:
        made = [_Accusation(m.peer, s) for m in self._view.members.values() for s in m.suspicions]
        self._withdrawn_s = {p: at for p, at in self._withdrawn_s.items() if self._now_s - at < SETTLING_S}
        self._withdrawn_s |= {
            a.accuser: self._now_s for a in self._standing.seconds if self._was_false_alarm(a)
        }
        self._standing.observe(made, self._now_s)
        grace_s = math.inf if len(self._withdrawn_s) > 1 else DOUBTFUL_GRACE_S
        standing = self._standing.seconds.items()
        return [each for each, for_s in standing if not each.suspicion.doubtful or for_s >= grace_s]

    def _was_false_alarm(self, accusation: _Accusation) -> bool:
        """Whether a node that heard nobody has withdrawn its word, though nothing was replaced."""
        accuser, suspicion = self.member(accusation.accuser), accusation.suspicion
        current = any(plan.generation == suspicion.generation for plan in self._view.plans.values())
        return suspicion.doubtful and current and accuser is not None and not accuser.suspicions

    def _hear_workers(self, believed: list[_Accusation]) -> None:
        plans = self._view.plans.values()
        generations = {seat.worker: plan.generation for plan in plans for seat in plan.seats}
        for accusation in believed:
            accuser, suspicion = accusation
            if generations.get(accuser) == generations.get(suspicion.suspect) == suspicion.generation:
                self._blamed.add(accuser if self._is_deaf(accusation) else suspicion.suspect)
                self._accused_s[accusation] = self._now_s

    def _is_deaf(self, accusation: _Accusation) -> bool:
        """Whether it now accuses the replacement too, though that one has shown etcd that it is alive."""
        accuser, suspicion = accusation
        suspect = self.member(suspicion.suspect)
        if suspect is None or suspect.version_seen < suspicion.generation:
            return False
        return any(a.accuser == accuser and a.suspicion.suspect != suspect.peer for a in self._accused_s)

    def _hear_gateways(self, believed: list[_Accusation]) -> None:
        """One gateway's silence from a head may be its own fault, so it takes them all."""
        gateways = {member.peer for member in self._view.members.values() if member.role == "gateway"}
        heads = {plan.generation: plan.seats[0].worker for plan in self._view.plans.values() if plan.seats}
        votes = Counter(suspicion for accuser, suspicion in believed if accuser in gateways)
        for suspicion, count in votes.items():
            if count == len(gateways) and heads.get(suspicion.generation) == suspicion.suspect:
                self._blamed.add(suspicion.suspect)

    def _find_dark_sites(self, seated: set[Peer]) -> None:
        """Where most stages have fallen silent the spares have probably gone too, leases or not."""
        suspected = Counter(peer.site for peer in self._suspected_s)
        working = Counter(peer.site for peer in seated if peer not in self._suspected_s)
        dark = (site for site, count in suspected.items() if count > max(1, working[site]))
        self._dark_since_s = {site: self._dark_since_s.get(site, self._now_s) for site in dark}
        blamed = Counter(peer.site for peer in self._blamed)
        self._fallen = {site for site in self._dark_since_s if site in self._fallen or blamed[site] > 1}

    def _is_in_the_dark(self, peer: Peer) -> bool:
        return peer.site in self._dark_since_s and self._arrived_s[peer] <= self._dark_since_s[peer.site]
