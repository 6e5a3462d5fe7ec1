"""When a gateway starts, stops and uses its member of etcd. No I/O.

What must always hold: nodes are let into one etcd at a time. Each etcd has a stamp, and a gateway that has
heard of a later stamp has given up every earlier etcd. So:

- A gateway lets nodes into its etcd only while it holds a lease: so many gateways have lately had the same
  stamp that the rest could not found another.
- One founds an etcd only when most gateways have taken its new stamp, and the others' leases have run out.
- An old disk can fork an etcd under one stamp. The fork with fewer members gives way.

Nobody can tell an old copy of a disk from the latest, so a member trusts its disk only when it must:

- If the others have a quorum without it, it throws its disk away and joins as a learner, which has no vote
  until it has caught up. Every restart takes this path, so it is well trodden.
- If they have none, and would have one with it, it starts from its disk.
- If most gateways answer and still there is no quorum, etcd is founded afresh. It holds only who is alive
  and who is in which ring, and the nodes write that again.

All gateways count in these majorities, but only those that the members give a seat join: see `etcd_seats`.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from relay.agent.roster.etcd_seats import SEATS, seated
from relay.agent.roster.gossip import FRESH_S, TIMEOUT_S
from relay.cluster.joining.messages import EtcdState
from relay.cluster.roster import next_stamp
from relay.control.stopwatch import Stopwatch

ELECTION_S = 3.0  # If the others have had no quorum for this long, they are not merely electing a leader.
LEASE_S = 8.0  # From when another gateway said its stamp...
_LEASE_LEFT_S = LEASE_S - FRESH_S - TIMEOUT_S  # ...and from when that last counted as its latest word.
LOST_S = 15.0
TURN_S = 5.0  # Each gateway leaves founding to those before it by name, for this long apiece.
MAX_DOUBLINGS = 3  # Of `LOST_S`, for an etcd that never had a quorum, and may only be slow to start.
STUCK_S = 60.0  # For a member to reach the quorum that the others have.
ABSENT_S = 30.0  # A gateway that has been silent this long gives up its seat, if another can take it.

assert ELECTION_S < _LEASE_LEFT_S < LEASE_S < LOST_S < ABSENT_S < STUCK_S

# How long our member may be in each condition before it is stopped, to rejoin. Word of a learner takes time.
_ASTRAY_S = {"forked": ELECTION_S, "apart": LEASE_S, "behind": STUCK_S}

Step = Literal["wait", "stop", "propose", "found", "join", "resume", "forget"]


@dataclass(frozen=True, slots=True)
class Situation:
    gateways: Sequence[str]  # The names of all that have not been removed, sorted.
    answering: Mapping[str, EtcdState]  # The others' latest words.
    stamp: int  # The roster's.
    running: EtcdState | None  # Our member, by its own account.
    has_disk: bool
    is_level: bool = True  # The roster lacks nothing that another machine knows. Until then we have no say.


class EtcdRules:
    def __init__(self, name: str) -> None:
        self._name = name
        self._seen = Situation((), {}, 0, None, has_disk=False)
        self._backed_s: dict[str, float] = {}  # When each of the others last had our stamp.
        self._lasting = Stopwatch[tuple[str, int]]()  # Conditions, each with the stamp under which it holds.
        self._listed_s: dict[str, float] = {}  # When each was last a member, as ours has seen.
        self._absences = Stopwatch[str]()
        self._proposed: int | None = None  # A stamp of ours, whose etcd is yet to be founded.
        self._vain_foundings = 0
        self._has_had_company = False  # Our member was let in by another, or has had a quorum with one.

    def is_open(self, now_s: float) -> bool:
        """Whether nodes may use our member."""
        seen = self._seen
        backers = 1 + sum(
            now_s - self._backed_s.get(each, -math.inf) < _LEASE_LEFT_S for each in seen.gateways
        )
        is_current = seen.is_level and seen.running is not None and seen.running.stamp == seen.stamp
        return is_current and 2 * backers >= len(seen.gateways) and not self._is_lesser_fork

    def word(self, now_s: float) -> EtcdState:
        """What to tell the others."""
        if not self._seen.is_level:
            return EtcdState()
        if not ((running := self._seen.running) and self.is_open(now_s)):
            return EtcdState(self._seen.stamp)
        return replace(running, seated=self._seated(running.members)) if running.has_quorum else running

    def to_unseat(self, members: Sequence[str]) -> str | None:
        """Who must make way for a learner. One gateway chooses, or two might each remove another member."""
        if len(members) <= SEATS or any(name < self._name for name in self.with_quorum):
            return None
        unseated = set(members).difference(self._seated(members))
        return max(unseated, key=lambda name: (name not in self._agreeing and name != self._name, name))

    def _seated(self, members: Sequence[str]) -> tuple[str, ...]:
        """Only a member is waited for."""
        silent = set(self._seen.gateways) - {self._name, *self._agreeing, *members}
        return seated(self._seen.gateways, members, {*silent, *self._absences.past(ABSENT_S)})

    @property
    def _has_a_seat(self) -> bool:
        offers = (self._name in self._agreeing[name].seated for name in self.with_quorum)
        return not self.are_seats_scarce or all(offers)

    @property
    def with_quorum(self) -> list[str]:
        """The others whose members can commit."""
        return [name for name, theirs in self._agreeing.items() if theirs.has_quorum]

    @property
    def are_seats_scarce(self) -> bool:
        return len(self._seen.gateways) > SEATS

    def propose(self, date_s: float) -> int:
        """A new stamp, which no other gateway would choose."""
        gateways, least = self._seen.gateways, next_stamp(self._seen.stamp, date_s)
        self._proposed = least + (gateways.index(self._name) - least) % len(gateways)
        return self._proposed

    def decide(self, seen: Situation, now_s: float) -> Step:
        """Call often."""
        if seen.stamp != self._seen.stamp:
            self._backed_s = {}
        self._seen = seen
        self._backed_s |= dict.fromkeys(self._agreeing, now_s)
        lately = {name: at_s for name, at_s in self._listed_s.items() if now_s - at_s < FRESH_S + TIMEOUT_S}
        self._listed_s = lately | dict.fromkeys(seen.running.members, now_s) if seen.running else {}
        self._lasting.observe(((name, seen.stamp) for name, holds in self._conditions(now_s) if holds), now_s)
        self._absences.observe(set(seen.gateways) - {self._name, *self._agreeing}, now_s)
        if not seen.is_level:
            return "stop"
        if seen.running and (seen.running.stamp != seen.stamp or self._is_astray):
            return "stop"
        if self._is_lost:
            return "propose"
        if seen.running:
            self._has_had_company |= len(seen.running.members) > 1
            return "wait"
        return self._how_to_start()

    def _how_to_start(self) -> Step:
        seen, self._has_had_company = self._seen, bool(self.with_quorum)
        is_alone = len(seen.gateways) == 1
        if self._proposed == seen.stamp:
            return self._found_when_safe()
        if self.with_quorum:
            return "join" if self._has_a_seat else "forget"
        if seen.has_disk:
            return "resume" if is_alone or self._has_lasted("no quorum", ELECTION_S) else "wait"
        return "propose" if is_alone else "wait"

    def _conditions(self, now_s: float) -> list[tuple[str, bool]]:
        seen, theirs = self._seen, [self._agreeing[name] for name in self.with_quorum]
        has_quorum = seen.running is not None and seen.running.has_quorum and self.is_open(now_s)
        if has_quorum or theirs:
            self._vain_foundings = 0
        has_majority = seen.is_level and 2 * (1 + len(self._agreeing)) > len(seen.gateways)
        is_behind = seen.running is not None and bool(theirs) and not has_quorum
        is_unlisted = not any(self._name in each.members for each in theirs)
        return [
            ("majority", has_majority),
            ("no quorum", has_majority and not (has_quorum or theirs)),
            ("behind", is_behind),
            ("apart", is_behind and (is_unlisted or not self._has_had_company)),
            ("forked", self._is_lesser_fork),
        ]

    def _has_lasted(self, condition: str, limit_s: float) -> bool:
        return (condition, self._seen.stamp) in self._lasting.past(limit_s)

    @property
    def _agreeing(self) -> dict[str, EtcdState]:
        return {name: each for name, each in self._seen.answering.items() if each.stamp == self._seen.stamp}

    @property
    def _is_lesser_fork(self) -> bool:
        """Whether a gateway that our etcd does not list can commit, in an etcd that outranks ours.

        The last word of one that has just lost its seat is no sign of that.
        """
        if not ((ours := self._seen.running) and ours.has_quorum):
            return False
        forks = (self._agreeing[name].members for name in self.with_quorum if name not in self._listed_s)
        return any((len(theirs), theirs) > (len(ours.members), ours.members) for theirs in forks)

    @property
    def _is_astray(self) -> bool:
        return any(self._has_lasted(condition, limit_s) for condition, limit_s in _ASTRAY_S.items())

    @property
    def _is_lost(self) -> bool:
        turn = sum(name < self._name for name in self._agreeing)
        patience_s = LOST_S * 2 ** min(self._vain_foundings, MAX_DOUBLINGS) + turn * TURN_S
        return self._has_lasted("no quorum", patience_s)

    def _found_when_safe(self) -> Step:
        """A gateway that has taken our stamp has closed its member. Any other may still hold a lease."""
        if 1 + len(self._agreeing) < len(self._seen.gateways) and not self._has_lasted("majority", LEASE_S):
            return "wait"
        self._proposed, self._lasting = None, Stopwatch()
        self._vain_foundings += 1
        return "found"
