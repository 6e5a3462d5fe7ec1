"""etcd as its real client sees it: keys, leases, transactions and watches, all of them late.

The leader is in the first city and the rest of its quorum in the second. As over TCP, what meets a cut is
sent again until its call times out, so a write may take effect though its sender never hears of it.
"""

import asyncio
import itertools
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec

from relay.cluster.plan import Peer, Plan, View
from relay.control import keys
from relay.control.etcd.bodies import Entry, EtcdError, Json, Reply, Snapshot, put
from relay.control.etcd.connections import CALL_TIMEOUT_S
from relay.control.membership import LEASE_S
from tools.simulator.invariants import check_plans
from tools.simulator.network import Network
from tools.simulator.virtual_time import Action, Process

ETCD = "etcd"
EXPIRY_CHECK_S = 0.5
RESEND_S = 0.2


class Disk(NamedTuple):
    snapshot: Snapshot
    leases: tuple[int, ...]


EMPTY_DISK = Disk(Snapshot(1, {}), ())


class Etcd:
    def __init__(self, network: Network) -> None:
        sites = network.profile.sites
        self.network, self._clock = network, network.clock
        self.process = Process(network.clock, ETCD, sites[0])
        self.up = True
        self.is_full = False
        self.view = View()
        self.requests = 0  # A real node sends each to every member of etcd.
        self.watches: dict[Callable[[Snapshot], None], bytes] = {}  # With their prefixes.
        self.quorum_s = 2 * network.delay_s(sites[0], sites[1 % len(sites)])
        self._revision, self._entries = 1, dict[bytes, Entry]()
        self._leases = itertools.count(1)
        self._expiries_s: dict[int, float] = {}
        self._expire()

    @property
    def planner(self) -> Peer | None:
        """The gateway that holds the election."""
        election = self._entries.get(keys.PLANNER)
        return self.view.members[election.value.decode()].peer if election else None

    def stop(self) -> None:
        self.up = False

    def start(self, *, leases_lapse: bool = False) -> None:
        """A new leader extends every lease, but its clients may be too slow to find it."""
        if not self.up:
            self.up = True
            extended_s = self._clock.now_s + (0 if leases_lapse else LEASE_S)
            self._expiries_s = dict.fromkeys(self._expiries_s, extended_s)

    def copy_disk(self) -> Disk:
        return Disk(self.snapshot(keys.ROOT), tuple(self._expiries_s))

    def restore(self, disk: Disk) -> None:
        """While it is stopped."""
        assert not self.up
        self._revision, self._entries = disk.snapshot.revision, dict(disk.snapshot.entries)
        self._expiries_s = dict.fromkeys(disk.leases, 0.0)
        self.view = keys.view_of(disk.snapshot)

    def overwrite(self, plan: Plan) -> None:
        """As an operator or an intruder might, with no planner's checks."""
        self.put(keys.plan_key(plan.ring), keys.encode(plan))

    def put(self, key: bytes, value: bytes) -> None:
        self._write([put(key, value)["request_put"]])

    def snapshot(self, prefix: bytes) -> Snapshot:
        return Snapshot(
            self._revision, {key: e for key, e in self._entries.items() if key.startswith(prefix)}
        )

    def answer(self, path: str, request: Json) -> Json:
        """Raises EtcdError."""
        if not self.up:
            raise EtcdError("etcd is down")
        if self.is_full and path in ("kv/txn", "lease/grant"):
            raise EtcdError("database space exceeded")
        match path:
            case "kv/range":
                return self._range(request)
            case "kv/txn":
                return self._transact(request)
            case "lease/grant":
                self._expiries_s[lease := next(self._leases)] = self._clock.now_s + LEASE_S
                return {"ID": lease}
            case "lease/keepalive":
                if is_held := request["ID"] in self._expiries_s:
                    self._expiries_s[request["ID"]] = self._clock.now_s + LEASE_S
                return {"result": {"ID": request["ID"], "TTL": LEASE_S * is_held}}
        assert path == "lease/revoke", path
        self._revoke(request["ID"])
        return {"header": {}}

    def _range(self, request: Json) -> Json:
        return {"header": {"revision": self._revision}, "kvs": self._find(request)}

    def _find(self, request: Json) -> list[Entry]:
        if "range_end" in request:
            return [e for key, e in self._entries.items() if request["key"] <= key < request["range_end"]]
        return [self._entries[request["key"]]] if request["key"] in self._entries else []

    def _transact(self, request: Json) -> Json:
        *writes, read = request["success" if all(map(self._holds, request["compare"])) else "failure"]
        if gone := [each["request_delete_range"]["key"] for each in writes if "request_put" not in each]:
            self._delete(gone)
        if puts := [write["request_put"] for write in writes if "request_put" in write]:
            if any(each["lease"] and each["lease"] not in self._expiries_s for each in puts):
                raise EtcdError("requested lease not found")
            self._write(puts)
            if any(each["key"].startswith(keys.PLANS) for each in puts):
                check_plans(self.view)
        return {"responses": [{"response_range": self._range(read["request_range"])}]}

    def _holds(self, condition: Json) -> bool:
        latest = max((entry.mod_revision for entry in self._find(condition)), default=0)
        wanted: int = condition["mod_revision"]
        return latest == wanted if condition["result"] == "EQUAL" else latest < wanted

    def _write(self, puts: list[Json]) -> None:
        self._entries |= {each["key"]: Entry(**each, mod_revision=self._revision + 1) for each in puts}
        self._on_change([each["key"] for each in puts])

    def _revoke(self, lease: int) -> None:
        self._expiries_s.pop(lease, None)
        if held := [key for key, entry in self._entries.items() if entry.lease == lease]:
            self._delete(held)

    def _delete(self, gone: list[bytes]) -> None:
        self._entries = {key: entry for key, entry in self._entries.items() if key not in gone}
        self._on_change(gone)

    def _expire(self) -> None:
        for lease, expiry_s in list(self._expiries_s.items()):
            if self.up and expiry_s <= self._clock.now_s:
                self._revoke(lease)
        self._clock.after(EXPIRY_CHECK_S, self._expire)

    def _on_change(self, changed: list[bytes]) -> None:
        self._revision += 1
        self._clock.record(msgspec.msgpack.encode([self._entries.get(key) for key in changed]))
        self.view = keys.view_of(self.snapshot(keys.ROOT))
        for tell, prefix in self.watches.items():
            if any(key.startswith(prefix) for key in changed):
                tell(self.snapshot(prefix))


class Endpoint:
    """Stands in for `relay.control.etcd.endpoint.Endpoint`: one node's connections to etcd."""

    def __init__(self, etcd: Etcd, process: Process) -> None:
        self.is_there, self.is_failing, self.given_up_s = False, False, 0.0
        self._etcd, self._process, self._clock = etcd, process, process.clock
        self._delay_s = etcd.network.delay_s(process.site, etcd.process.site)
        self._failed = asyncio.Event()

    async def call(self, path: str, request: Json, reply: type[Reply]) -> Reply:
        self._etcd.requests += 1
        answer, until_s = self._process.loop.create_future(), self._clock.now_s + CALL_TIMEOUT_S

        def settle(outcome: Json | EtcdError) -> None:
            if not answer.done():
                answer.set_result(outcome)

        def at_etcd() -> None:
            try:
                outcome: Json | EtcdError = self._etcd.answer(path, request)
            except EtcdError as error:
                outcome = error
            self._carry(self._delay_s, lambda: self._process.do(partial(settle, outcome)), until_s)

        if self._process.alive:
            self._carry(self._delay_s + self._etcd.quorum_s, at_etcd, until_s)
        self._process.at(until_s, partial(settle, EtcdError("timed out")))
        if isinstance(outcome := await answer, EtcdError):
            self._failed.set()
            raise outcome
        self.is_there = True
        return msgspec.convert(outcome, reply)

    async def watch(self, prefix: bytes, snapshot: Snapshot, on_change: Callable[[Snapshot], None]) -> None:
        """Returns when a call beside it fails."""

        def arrive(latest: Snapshot) -> None:
            if tell in self._etcd.watches:
                on_change(latest)

        def tell(latest: Snapshot) -> None:
            self._carry(self._delay_s, partial(self._process.do, partial(arrive, latest)), until_s=None)

        self._etcd.watches[tell] = prefix
        if (missed := self._etcd.snapshot(prefix)).entries != snapshot.entries:
            tell(missed)
        try:
            self._failed.clear()
            await self._failed.wait()
        finally:
            del self._etcd.watches[tell]

    async def close(self) -> None:
        """There is nothing to give back."""

    def _carry(self, delay_s: float, arrive: Action, until_s: float | None) -> None:
        """Either way between us and etcd. TCP needs both directions for that."""
        network, ours, theirs = self._etcd.network, self._process, self._etcd.process

        def attempt() -> None:
            if network.reaches(ours, theirs) and network.reaches(theirs, ours):
                arrive()
            elif self._clock.now_s < until_s if until_s else not self._failed.is_set():
                self._clock.after(RESEND_S, attempt)

        self._clock.after(delay_s, attempt)
