"""A coordinator's place in etcd: one leased key that holds its `Member`, and its view of its pool.

etcd hears from it only to renew its lease, when its own record or a worker's changes, and now and then to see
that its record is still there. While etcd is down the last view stays.
"""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

import structlog
from msgspec.structs import replace

from relay.cluster.plan import Member, View
from relay.control import keys
from relay.control.etcd.bodies import Entry, EtcdError, Snapshot, delete, last_changed_at, put
from relay.control.etcd.client import RETRY_S
from relay.control.host import Host
from relay.control.keys import Registration
from relay.control.namesakes import about_namesakes
from relay.errors import UserError
from relay.placement.timing import Timing
from relay.transport.backoff import Backoff

LEASE_S = int(Timing().lease_s)
RENEW_EVERY_S = 1.25
JOIN_WAIT_S = 15.0  # For any sign of etcd, which may be starting too. Without one, the address is wrong.
SLOW_JOIN_WAIT_S = 300.0  # For an etcd that is there, but is swamped or has no leader.
MAX_JOIN_PAUSE_S = 5.0
LEAVE_WAIT_S = 1.0
LOOK_EVERY_S = 20.0  # A record goes with the lease of its last writer, which may be a copy of this node.
REFRESH_EVERY_S = 0.04  # Each view costs a decision, so no worker may cause them faster.
SHOW_WAIT_S = 1.0  # For a watch to bring what a write has changed.
OUTLIVE_S = 2 * LEASE_S  # A record that is still there after this long has a live owner.

log = structlog.get_logger()


class Membership:
    def __init__(self, host: Host, member: Member, on_view: Callable[[View], None]) -> None:
        self.host, self.etcd = host, host.etcd()
        self.member = member
        self.view = View()
        self.snapshot = Snapshot(0, {})  # What `view` was read from.
        self.changed = asyncio.Event()  # Set by each new view, for the planner's loop to clear.
        self.displaced = asyncio.Event()  # While a later life has our name.
        self.lease = 0
        self._on_view = on_view
        # A worker's record may have come by its link sooner than through etcd.
        self.freshest: Callable[[Registration], Member] = lambda written: written.member
        self._is_stale, self._shown = asyncio.Event(), asyncio.Event()
        self._key = keys.member_key(member.peer.name)
        self._joined = 0
        self._has_left = False
        self._entry: Entry | None = None  # Our key, as last seen.
        self._version_seen = 0
        self._renewed_s = self.host.now_s()
        self._unwritten = asyncio.Event()

    async def join(self, wait_s: float = JOIN_WAIT_S) -> None:
        """Register, and take a first view. Raises UserError."""
        log.info("registering")
        began_s, backoff = self.host.now_s(), Backoff(RETRY_S, MAX_JOIN_PAUSE_S)
        while True:
            try:
                return await self._join()
            except EtcdError as error:
                if self.host.now_s() - began_s >= (SLOW_JOIN_WAIT_S if self.etcd.is_there else wait_s):
                    await self.etcd.close()
                    raise UserError(
                        f"cannot reach etcd at {','.join(self.etcd.urls())} ({error}): "
                        "check that it is running with a quorum, and check --etcd and --tls-dir"
                    ) from None
                if self.etcd.is_there:
                    log.warning("etcd is not ready; trying again", reason=str(error))
                else:
                    backoff.reset()  # Backing off helps only an etcd that is overloaded.
            await backoff.wait()

    async def run(self) -> None:
        """For ever. Raises UserError, in a group."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_lease())
            group.create_task(self._keep_record())
            group.create_task(self._look_for_record())
            group.create_task(self._keep_view())
            group.create_task(self.etcd.mirror(keys.ROOT, self.snapshot.revision, self._show))

    @property
    def is_in_touch(self) -> bool:
        """Whether etcd has answered lately. If not, the view may be old, and no plan can change."""
        return self.host.now_s() - self._renewed_s < LEASE_S

    def publish(self, **changes: Any) -> None:
        """Change some fields of our `Member`."""
        if (member := replace(self.member, **changes)) != self.member:
            self.member = member
            self._unwritten.set()

    def refresh(self) -> None:
        """`freshest` has news. Many records that come together make one view."""
        self._is_stale.set()

    async def swap(self, seen: Snapshot, records: Mapping[str, Registration | None]) -> None:
        """Write or delete workers' records, unless any has changed since `seen`. Raises EtcdError."""
        values = {keys.member_key(name): record and keys.encode(record) for name, record in records.items()}
        revisions = {key: seen.entries[key].mod_revision if key in seen.entries else 0 for key in values}
        conditions = [last_changed_at(key, revision) for key, revision in revisions.items()]
        writes = [put(key, value) if value else delete(key) for key, value in values.items()]
        await self.etcd.transact(conditions, writes, self._key, urgent=False, can_wait=True)
        await self.until_changed(seen, lambda key: key in values)

    async def until_changed(self, seen: Snapshot, matters: Callable[[bytes], bool]) -> None:
        """After a conditional write, won or lost. To decide from the same view would only repeat it."""

        def part_of(snapshot: Snapshot) -> dict[bytes, Entry]:
            return {key: entry for key, entry in snapshot.entries.items() if matters(key)}

        with suppress(TimeoutError):
            async with asyncio.timeout(SHOW_WAIT_S):
                while part_of(self.snapshot) == part_of(seen):
                    await self._shown.wait()

    async def leave(self) -> None:
        """Give up the lease, and with it only what this life wrote. Failing that, it lapses."""
        self._has_left = True
        with suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(LEAVE_WAIT_S):
                await self.etcd.revoke(self.lease)
        await self.etcd.close()

    async def _join(self) -> None:
        before = await self.etcd.read(keys.ROOT)
        self._joined, self._entry = before.revision, before.entries.get(self._key)
        self._version_seen = keys.view_of(before).written_version
        self.lease = await self.etcd.grant(LEASE_S)
        await self._write()
        self._show(await self.etcd.read(keys.ROOT))

    def _show(self, snapshot: Snapshot) -> None:
        last_revision, last_written = self.snapshot.revision, self.view.written_version
        members = {each.member.peer.name: self.freshest(each) for each in keys.registrations(snapshot)}
        self.snapshot, self.view = snapshot, View(members, keys.plans_in(snapshot))
        if (written := self.view.written_version) < last_written or snapshot.revision < last_revision:
            self._unwritten.set()  # etcd has gone back in time, and our record with it.
        self._version_seen = max(self._version_seen, written)
        if keys.drain_key(self.member.peer) in snapshot.entries and not self.member.draining:
            log.info("asked to drain")
            self.publish(draining=True, can_stay=True, has_streams=True)
        self._is_stale.clear()
        self.changed.set()
        self._shown.set()
        self._shown.clear()
        self._on_view(self.view)

    async def _keep_view(self) -> None:
        while True:
            await self._is_stale.wait()
            self._show(self.snapshot)
            await asyncio.sleep(REFRESH_EVERY_S)

    async def _keep_lease(self) -> None:
        backoff = Backoff(RETRY_S, RENEW_EVERY_S)
        while not self._has_left:
            try:
                if not await self.etcd.renew(self.lease) and not self._has_left:
                    log.warning("lease lapsed; registering again")
                    self.lease = await self.etcd.grant(LEASE_S)
                    self._unwritten.set()
            except EtcdError:
                await backoff.wait()
            else:
                self._renewed_s = self.host.now_s()
                backoff.reset()
                await asyncio.sleep(RENEW_EVERY_S)

    async def _keep_record(self) -> None:
        backoff = Backoff(RETRY_S, RENEW_EVERY_S)
        while not self._has_left:
            await self._unwritten.wait()
            self._unwritten.clear()
            try:
                await self._write()
            except EtcdError:
                self._unwritten.set()
                if self.member.suspicions:
                    backoff.reset()  # Streams are waiting.
                await backoff.wait()
            else:
                backoff.reset()

    async def _look_for_record(self) -> None:
        await asyncio.sleep(LOOK_EVERY_S)
        while not self._has_left:
            with suppress(EtcdError):
                if self._key not in (await self.etcd.read(self._key)).entries:
                    self._unwritten.set()
            await asyncio.sleep(LOOK_EVERY_S)

    async def _write(self) -> None:
        """Compare-and-swap, so that a copy held up in a paused endpoint cannot undo a later record."""
        member = replace(self.member, version_seen=max(self.member.version_seen, self._version_seen))
        value, lease = keys.encode(Registration(member, self._joined)), self.lease
        waited_for = None
        while not self._has_left:
            condition = last_changed_at(self._key, self._entry.mod_revision if self._entry else 0)
            writes, urgent = [put(self._key, value, lease)], bool(member.suspicions)
            can_wait = not (urgent or member.draining)
            self._entry = await self.etcd.transact(
                [condition], writes, self._key, urgent=urgent, can_wait=can_wait
            )
            if self._entry is None:
                continue
            if (self._entry.value, self._entry.lease) == (value, lease):
                return self.displaced.clear()
            holder = keys.decode(self._entry.value, Registration)
            if holder and holder.member.peer != member.peer and holder.joined >= self._joined:
                if holder.member.peer == waited_for:
                    notice = about_namesakes(member.peer.name, [member.peer, holder.member.peer])
                    log.error("a later process has taken this node's name", notice=notice)
                    return self.displaced.set()
                # An old disk of an earlier etcd may hold a dead life of ours, with a higher revision.
                waited_for, self._entry = holder.member.peer, None
                await asyncio.sleep(OUTLIVE_S)
