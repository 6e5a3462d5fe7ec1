"""Calls to etcd as a whole.

A call that cannot wait goes to three endpoints and the first answer wins, and all three are watched at once,
so one that is dead, paused or leaderless costs no time at all. Other calls go to one endpoint, in turn, and
to the rest only if that is slow. So a write may arrive several times, or late: each must be conditional. If
there are more endpoints, one that keeps failing makes way for the next.

What must always hold: a node asks no more of an etcd that is down than of one that works, or the asking would
keep it down. So once renewals have failed for longer than an election takes, nothing else is sent.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from relay.control.etcd.bodies import (
    Entry,
    EtcdError,
    Json,
    Lease,
    Range,
    Renewal,
    Reply,
    Snapshot,
    Transaction,
    snapshot_of,
    under,
)
from relay.control.etcd.endpoint import Endpoint
from relay.transport.backoff import Backoff

# A write on its way to a leader that has just died is never answered, so an urgent one is sent once for
# each of these waits. Nothing else is repeated: that takes new connections, and would swamp a slow etcd.
URGENT_WAITS_S = (0.2, 0.2, 0.2, 0.2, 0.4, 0.4, 0.4, 1.0)
# When many nodes suspect their neighbours at once, etcd is slow for that very reason.
# So repeats are rationed.
MOST_REPEATS, REPEAT_EARNED_IN_S = 14, 5.0
RETRY_S = 0.2
ALONE_S = 0.4  # After this, the other endpoints are asked too.
DOWN_AFTER_S = 3.0
ENDPOINTS_AT_ONCE = 3
# When endpoints refuse or are slow, the trouble is most likely etcd's. Every node then has it at once, and
# would shake hands with one gateway after another. So only one of those makes way in this time.
MOVE_EVERY_S = 10.0
MAX_REWATCH_S = 1.0

Urls = Sequence[str] | Callable[[], Sequence[str]]  # A function, if members come and go.


class Etcd:
    """Every call raises EtcdError if no endpoint answers it."""

    def __init__(self, urls: Urls, connect: Callable[[str], Endpoint]) -> None:
        self.urls = urls if callable(urls) else lambda: urls
        self._connect = connect
        self._known: dict[str, Endpoint] = {}
        self._repeats_repaid_s = self._may_move_s = -math.inf
        # Why our last write failed, unless any has been made since. A full etcd still renews leases.
        self.write_refusal: str | None = None
        self._unrenewed_since_s = math.inf
        self._outage: str | None = None  # Why the last renewal failed, while etcd is taken to be down.
        self._turns = itertools.count()
        self._calls: set[asyncio.Task[Any]] = set()

    @property
    def _endpoints(self) -> list[Endpoint]:
        urls = self.urls()
        self._known |= {url: self._connect(url) for url in urls if url not in self._known}
        endpoints = (self._known[url] for url in urls)
        return sorted(endpoints, key=lambda endpoint: endpoint.given_up_s)[:ENDPOINTS_AT_ONCE]

    @property
    def is_there(self) -> bool:
        """Whether any endpoint has ever responded, which tells a slow etcd from a wrong address."""
        return any(endpoint.is_there for endpoint in self._known.values())

    async def read(self, prefix: bytes) -> Snapshot:
        self._check_up()
        return snapshot_of(await self._ask_in_turn("kv/range", under(prefix), Range))

    async def transact(
        self,
        conditions: Sequence[Json],
        writes: Sequence[Json],
        key: bytes,
        *,
        urgent: bool,
        can_wait: bool = False,
    ) -> Entry | None:
        """Make all of `writes` if all `conditions` hold. Either way, return what `key` then holds.

        Whether they held is not told: the copy that answers first may have lost to another copy.
        """
        read = {"request_range": {"key": key}}
        request = {"compare": conditions, "success": [*writes, read], "failure": [read]}
        call = "kv/txn", request, Transaction
        try:
            self._check_up()
            reply = await (self._ask_in_turn(*call) if can_wait else self._ask(*call, urgent=urgent))
        except EtcdError as error:
            self.write_refusal = str(error)
            raise
        self.write_refusal = None
        found = reply.responses[-1].response_range
        return found.kvs[0] if found and found.kvs else None

    async def grant(self, ttl_s: int) -> int:
        """A new lease. Those that the slower endpoints grant hold nothing, and lapse."""
        return (await self._ask_in_turn("lease/grant", {"TTL": ttl_s}, Lease)).id

    async def renew(self, lease: int) -> bool:
        """False if the lease has lapsed."""
        try:
            renewal = await self._ask_in_turn("lease/keepalive", {"ID": lease}, Renewal)
        except EtcdError as error:
            now_s = asyncio.get_running_loop().time()
            self._unrenewed_since_s = min(self._unrenewed_since_s, now_s)
            self._outage = str(error) if now_s - self._unrenewed_since_s >= DOWN_AFTER_S else None
            raise
        self._unrenewed_since_s, self._outage = math.inf, None
        return renewal.result.ttl > 0

    def _check_up(self) -> None:
        if self._outage is not None:
            raise EtcdError(self._outage)

    async def revoke(self, lease: int) -> None:
        await self._ask("lease/revoke", {"ID": lease}, Range)

    async def mirror(self, prefix: bytes, revision: int, on_change: Callable[[Snapshot], None]) -> None:
        """For ever, report each state of `prefix` after `revision`, from whichever endpoint has it first."""

        def offer(snapshot: Snapshot) -> None:
            nonlocal revision
            if snapshot.revision > revision:
                revision, self.write_refusal = snapshot.revision, None
                on_change(snapshot)

        async def follow(endpoint: Endpoint) -> None:
            nonlocal revision
            backoff = Backoff(RETRY_S, MAX_REWATCH_S)
            while True:
                known = revision
                with suppress(EtcdError):
                    self._check_up()
                    for _ in range(2):  # After a pause, a member of etcd 3.5.1 may give one stale read.
                        snapshot = snapshot_of(await endpoint.call("kv/range", under(prefix), Range))
                        if snapshot.revision >= known:
                            break
                    else:
                        revision = 0  # It has lost its history.
                    offer(snapshot)
                    await endpoint.watch(prefix, snapshot, offer)
                    backoff.reset()
                await backoff.wait()

        following: dict[Endpoint, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                endpoints = set(self._endpoints)
                for endpoint in following.keys() - endpoints:
                    following.pop(endpoint).cancel()
                following |= {each: group.create_task(follow(each)) for each in endpoints - following.keys()}
                await asyncio.sleep(MAX_REWATCH_S)

    async def close(self) -> None:
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._calls, return_exceptions=True)
        for endpoint in self._known.values():
            await endpoint.close()

    async def _ask(self, path: str, request: Json, reply: type[Reply], *, urgent: bool = False) -> Reply:
        """The first good answer. The slower calls run on, because cancelling one closes its connection."""
        calls: list[asyncio.Task[Reply]] = []
        for wait_s in URGENT_WAITS_S if urgent else (None,):
            if not calls or self._may_repeat():
                calls += self._send(self._endpoints, path, request, reply)
            with suppress(TimeoutError):
                async with asyncio.timeout(wait_s):  # Python 3.11's `wait_for` can swallow a cancellation.
                    return await _first_answer(calls)
        raise EtcdError("no answer")

    def _may_repeat(self) -> bool:
        now_s = asyncio.get_running_loop().time()
        repaid_s = max(self._repeats_repaid_s, now_s) + REPEAT_EARNED_IN_S
        if is_allowed := repaid_s - now_s <= MOST_REPEATS * REPEAT_EARNED_IN_S:
            self._repeats_repaid_s = repaid_s
        return is_allowed

    async def _ask_in_turn(self, path: str, request: Json, reply: type[Reply]) -> Reply:
        others = self._endpoints
        first = [others.pop(next(self._turns) % len(others))] if others else []
        calls = self._send(first, path, request, reply)
        try:
            async with asyncio.timeout(ALONE_S if others else None):
                return await _first_answer(calls)
        except (TimeoutError, EtcdError) as error:
            if isinstance(error, EtcdError) and self._outage is not None:
                raise
        return await _first_answer(calls + self._send(others, path, request, reply))

    def _send(
        self, endpoints: list[Endpoint], path: str, request: Json, reply: type[Reply]
    ) -> list[asyncio.Task[Reply]]:
        calls = [asyncio.create_task(endpoint.call(path, request, reply)) for endpoint in endpoints]
        self._calls.update(calls)
        for call in calls:
            call.add_done_callback(self._forget)
        return calls

    def _forget(self, call: asyncio.Task[Any]) -> None:
        self._calls.discard(call)
        if not call.cancelled() and call.exception():  # Nobody else looks at a call that lost the race.
            self._leave_a_failing_endpoint()

    def _leave_a_failing_endpoint(self) -> None:
        now_s = asyncio.get_running_loop().time()
        if now_s >= self._may_move_s and (failing := [each for each in self._endpoints if each.is_failing]):
            failing[-1].give_up()
            self._may_move_s = now_s + MOVE_EVERY_S


async def _first_answer(calls: list[asyncio.Task[Reply]]) -> Reply:
    failures: set[str] = set()
    while calls:
        await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        done, calls = [call for call in calls if call.done()], [call for call in calls if not call.done()]
        for call in done:
            try:
                return call.result()
            except EtcdError as error:
                failures.add(str(error))
    raise EtcdError("; ".join(sorted(failures)))
