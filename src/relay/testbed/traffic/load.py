"""Many clients at once, in processes of their own.

Nothing else runs on a client's event loop, so drawing a progress bar or applying a fault cannot
delay the reading of a token.
"""

import asyncio
import itertools
import math
import multiprocessing
import random
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from ctypes import c_bool, c_int64
from dataclasses import dataclass, replace
from functools import partial
from multiprocessing.process import BaseProcess
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import BinaryIO

import aiohttp
import msgspec
import uvloop

from relay.testbed.traffic.client import RecordingClient
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.record import Record, read_records
from relay.testbed.traffic.workload import Request

STREAMS_PER_PROCESS = 400
MAX_START_S = 120
CONNECT_S = 5
MAX_QUIET_S = 20  # A live gateway sends empty chunks, so one this quiet has gone without a word.
MAX_EVENT_BYTES = 2**20


@dataclass(frozen=True)
class Load:
    requests: Sequence[Request]
    concurrency: int | None = None  # None sends each request at its own time, however many are in flight.
    repeat_for_s: float | None = None  # Ramp up to the concurrency, and go round the requests for this long.
    # Clients go on at another gateway after a failure. There is no gain to measure. Off so that a benchmark
    # counts each failure. Turn it on for runs with faults. See journal/checking-from-outside.md.
    resumes: bool = False
    quiet_s: float = MAX_QUIET_S  # After this, a client that resumes takes its gateway for lost.
    shun_s: float = 0.0  # See `RecordingClient`.
    hang_up_share: float = 0.0
    seed: int = 0

    @property
    def tokens(self) -> int:
        """That the requests ask for, once each."""
        return sum(request.max_tokens for request in self.requests)

    def shares(self) -> list["Load"]:
        """The same load, dealt out to as many processes as it needs."""
        streams = self.concurrency or len(self.requests)
        count = min(math.ceil(streams / STREAMS_PER_PROCESS), len(self.requests))
        return [
            replace(
                self,
                requests=self.requests[index::count],
                concurrency=self.concurrency and len(range(index, self.concurrency, count)),
                seed=self.seed * count + index,
            )
            for index in range(count)
        ]


@dataclass(frozen=True)
class _Share:
    """One process's clients, and the counters that only it writes."""

    load: Load
    path: Path
    tokens: c_int64
    started: c_int64
    winding_down: c_bool  # The one thing that it is told.

    def count(self, tokens: int, first: bool) -> None:
        self.tokens.value += tokens
        self.started.value += first


@dataclass(frozen=True)
class Traffic:
    """A load that is running."""

    _shares: Sequence[_Share]
    _processes: Sequence[BaseProcess]

    @property
    def tokens(self) -> int:
        return sum(share.tokens.value for share in self._shares)

    @property
    def started(self) -> int:
        """How many requests have had their first token."""
        return sum(share.started.value for share in self._shares)

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in self._processes if process.pid]

    @property
    def running(self) -> bool:
        return any(process.is_alive() for process in self._processes)

    def wind_down(self) -> None:
        """Send no more requests, if the load repeats."""
        for share in self._shares:
            share.winding_down.value = True

    def records(self) -> list[Record]:
        """Waits for every request to end."""
        for process in self._processes:
            process.join()
            if process.exitcode:
                raise RuntimeError(f"a client process ended with status {process.exitcode}")
        records = [record for share in self._shares for record in read_records(share.path)]
        return sorted(records, key=lambda record: record.sent_s)


@contextmanager
def start_traffic(gateways: Gateways, load: Load) -> Iterator[Traffic]:
    """Enters at the load's time zero."""
    context, model = multiprocessing.get_context("spawn"), gateways.model()
    counter = partial(context.RawValue, c_int64)
    with tempfile.TemporaryDirectory(prefix="relay-records-") as folder:
        shares = [
            _Share(share, Path(folder, str(index)), counter(), counter(), context.RawValue(c_bool))
            for index, share in enumerate(load.shares())
        ]
        ready = context.Barrier(len(shares) + 1, timeout=MAX_START_S)
        processes = [
            context.Process(target=_run_share, args=(share, gateways, model, ready), daemon=True)
            for share in shares
        ]
        for process in processes:
            process.start()
        try:
            ready.wait()
            yield Traffic(shares, processes)
        finally:
            for process in processes:
                process.kill()
                process.join()


def _run_share(share: _Share, gateways: Gateways, model: str, ready: Barrier) -> None:
    with share.path.open("wb") as out:
        ready.wait()
        uvloop.run(_run_clients(share, gateways, model, out))


async def _run_clients(share: _Share, gateways: Gateways, model: str, out: BinaryIO) -> None:
    load, rng = share.load, random.Random(share.load.seed)
    turns, spread = itertools.count(load.seed), random.Random(load.seed)

    async def send(request: Request) -> None:
        urls = gateways.in_turn(next(turns) % len(gateways.urls), spread)
        leaves = rng.random() < load.hang_up_share
        record = await client.complete(request, urls, rng.randrange(request.max_tokens) if leaves else None)
        out.write(msgspec.json.encode(record) + b"\n")

    async def send_on_time(request: Request) -> None:
        await asyncio.sleep(request.at)
        await send(request)

    async def send_in_turn(queue: Iterator[Request], from_s: float) -> None:
        await asyncio.sleep(from_s)
        for request in queue:
            await send(request)

    async with _session(gateways, load) as http:
        client = RecordingClient(http, model, share.count, load.resumes, gateways.tenant_keys, load.shun_s)
        if load.concurrency is None:
            await asyncio.gather(*map(send_on_time, load.requests))
        else:
            queue = itertools.takewhile(lambda _: not share.winding_down.value, _queue(load))
            starts_s = [r.at if load.repeat_for_s else 0 for r in load.requests[: load.concurrency]]
            await asyncio.gather(*(send_in_turn(queue, from_s) for from_s in starts_s))


def _session(gateways: Gateways, load: Load) -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        # A kept connection may be closed just as it is reused, which would look like a fault.
        connector=aiohttp.TCPConnector(limit=0, force_close=True),
        timeout=aiohttp.ClientTimeout(
            sock_connect=CONNECT_S, sock_read=load.quiet_s if load.resumes else None
        ),
        headers=gateways.headers,
        read_bufsize=MAX_EVENT_BYTES,
    )


def _queue(load: Load) -> Iterator[Request]:
    if load.repeat_for_s is None:
        return iter(load.requests)
    deadline_s = time.monotonic() + load.repeat_for_s
    # Tenants are new on every other lap, so half the laps find their prompts cached and half do not.
    laps = (
        msgspec.structs.replace(request, id=f"{request.id}@{lap}", tenant=f"{request.tenant}@{lap // 2}")
        for lap in itertools.count()
        for request in load.requests
    )
    return itertools.takewhile(lambda _: time.monotonic() < deadline_s, laps)
