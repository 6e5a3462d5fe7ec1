"""Which workers a coordinator hears, and what etcd should therefore say of them. No I/O.

A worker has no lease. It sends its record to its cell's coordinators, and is registered for as long as one of
them hears it. They copy it into etcd, for agents and for coordinators that do not hear it. Each entry names
its *sponsor*, which alone changes it while it is registered itself, so two never undo each other's writes.
A sponsor that no longer hears a worker only lets its entry go, since another may. Unclaimed, it ends.

What must always hold: which lives are members is for etcd to say, so every planner sees the same ones beside
the same plans. A record that comes by a link only makes its member fresher.
"""

import math
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from relay.cluster.plan import Member, Peer
from relay.control.keys import Registration
from relay.control.stopwatch import Stopwatch
from relay.control.wire import Record
from relay.placement.timing import Timing

CLAIM_S = 1.0  # For a coordinator that hears a worker to take over an entry that has no sponsor.
BACKLOG_S = 0.25  # After a long pause of ours, what we read for so long may have been sent during it.
MAX_LIVES = 4  # That are remembered under one name.

Life = tuple[str, int]  # A name and an incarnation.


@dataclass(slots=True)
class _Heard:
    record: Record
    born_s: float
    at_s: float


def life_of(peer: Peer) -> Life:
    return peer.name, peer.incarnation


class WorkerRecords:
    def __init__(self, me: Peer, timing: Timing) -> None:
        self._me, self._timing = me, timing
        self._heard: dict[Life, _Heard] = {}
        self._unclaimed = Stopwatch[str]()
        self._listed_s: dict[Life, float] = {}  # When etcd first showed each of its workers.
        self._caught_up_s = -math.inf  # After our last long pause.

    @property
    def peers(self) -> list[Peer]:
        """All that may still have a link to us."""
        return [each.record.member.peer for each in self._heard.values()]

    def take(self, record: Record, now_s: float) -> bool:
        """Whether it says anything new."""
        life = life_of(record.member.peer)
        if life not in self._heard:
            namesakes = sorted((each.at_s, key) for key, each in self._heard.items() if key[0] == life[0])
            for _, key in namesakes[: 1 - MAX_LIVES]:
                del self._heard[key]
        heard = self._heard.setdefault(life, _Heard(record, now_s - record.age_s, now_s))
        is_new = heard.record is record or heard.record.serial < record.serial
        heard.record, heard.at_s = record if is_new else heard.record, now_s
        return is_new

    def hear(self, peer: Peer, now_s: float) -> None:
        if heard := self._heard.get(life_of(peer)):
            heard.at_s = now_s

    def on_pause(self, paused_s: float, now_s: float) -> None:
        """A pause of ours excuses a silence, but is no sign of life: others may have given a worker up."""
        if paused_s > CLAIM_S:
            self._caught_up_s = now_s + BACKLOG_S

    def freshest(self, written: Registration) -> Member:
        heard = self._heard.get(life_of(written.member.peer))
        return heard.record.member if heard and heard.record.serial > written.serial else written.member

    def corrections(self, written: Iterable[Registration], now_s: float) -> dict[str, Registration | None]:
        """What to write, by name. None deletes. Call as time passes."""
        entries = {each.member.peer.name: each for each in written}
        sponsors = {e.member.peer.incarnation for e in entries.values() if e.member.role == "gateway"}
        others = sponsors - {self._me.incarnation}
        workers = {name: each for name, each in entries.items() if each.member.role == "worker"}
        self._forget([life_of(each.member.peer) for each in workers.values()], now_s)
        ours = {each.member.peer.name: each for each in self._living(workers, now_s)}
        self._unclaimed.observe((n for n, each in workers.items() if each.sponsor not in sponsors), now_s)
        due: dict[str, Registration | None] = {}
        for name in sorted(workers.keys() | ours.keys()):
            entry, own = workers.get(name), ours.get(name)
            if entry and self.has_left(entry.member.peer):
                due[name] = own
            elif entry and entry.sponsor in others:
                continue
            elif own and not (entry and _is_as_fresh(entry, own)):
                due[name] = own
            elif entry and not own and entry.sponsor == self._me.incarnation:
                due[name] = replace(entry, sponsor=None)
            elif entry and not own and self._is_given_up(entry, now_s):
                due[name] = None
        return due

    def _forget(self, listed: list[Life], now_s: float) -> None:
        self._listed_s = {life: self._listed_s.get(life, now_s) for life in listed}
        since_s = now_s - self._timing.memory_s  # No silent link lasts so long.
        self._heard = {life: each for life, each in self._heard.items() if each.at_s > since_s}

    def _living(self, listed: Container[str], now_s: float) -> Iterator[Registration]:
        """The youngest last, since of two lives under one name the later wins."""
        for heard in sorted(self._heard.values(), key=lambda each: each.born_s):
            record, is_recent = heard.record, now_s - heard.at_s < self._timing.lease_s - CLAIM_S
            may_be_stale = heard.at_s < self._caught_up_s and record.member.peer.name not in listed
            if is_recent and not (may_be_stale or record.has_left):
                yield Registration(record.member, serial=record.serial, sponsor=self._me.incarnation)

    def namesakes(self, now_s: float) -> frozenset[Peer]:
        """Lives that have run beside another of their name for longer than a restart could explain."""
        by_name: dict[str, list[_Heard]] = defaultdict(list)
        for (name, _), heard in self._heard.items():
            if now_s - heard.at_s < self._timing.lease_s and not heard.record.has_left:
                by_name[name].append(heard)
        return frozenset(
            each.record.member.peer
            for lives in by_name.values()
            if len(lives) > 1 and _overlap_s(lives) > self._timing.lease_s
            for each in lives
        )

    def has_left(self, peer: Peer) -> bool:
        heard = self._heard.get(life_of(peer))
        return heard is not None and heard.record.has_left

    def _is_given_up(self, entry: Registration, now_s: float) -> bool:
        """Of one that we do not hear. If we never have, it gets time to call."""
        life = life_of(entry.member.peer)
        has_had_time = life in self._heard or now_s - self._listed_s[life] >= self._timing.lease_s
        return has_had_time and self._unclaimed.seconds.get(life[0], 0) >= CLAIM_S


def _overlap_s(lives: list[_Heard]) -> float:
    return min(each.at_s for each in lives) - max(each.born_s for each in lives)


def _is_as_fresh(entry: Registration, own: Registration) -> bool:
    is_same = life_of(entry.member.peer) == life_of(own.member.peer) and entry.sponsor == own.sponsor
    return is_same and entry.serial >= own.serial
