"""How close the link emulator comes to its profile, and what it costs (journal/link-emulator.md).

    python experiments/emulator_accuracy.py

The emulator runs in a process of its own, on each event loop in turn. Sender and receiver share this
process's clock, so a trip's lateness includes two loopback hops and the receiver's own waking.
"""

import asyncio
import multiprocessing
import statistics
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from multiprocessing.synchronize import Event

import psutil
import uvloop

from relay.system.processes import LOOPBACK, Ports
from relay.testbed.emulator.clock import precise_loop
from relay.testbed.emulator.network import EmulatedHost, Network, Topology
from relay.testbed.emulator.proxy import Proxy
from relay.testbed.profile import Profile
from relay.transport import tcp

LOOPS = {"select": precise_loop, "epoll": asyncio.SelectorEventLoop, "uvloop": uvloop.new_event_loop}
DELAY_MS = 20
RUN_S = 5
STAMP = struct.Struct("d")

LoopFactory = Callable[[], asyncio.AbstractEventLoop]


def emulate(topology: Topology, loop_factory: LoopFactory, ready: Event) -> None:
    loop = loop_factory()
    loop.run_until_complete(Proxy(Network(topology)).listen())
    ready.set()
    loop.run_forever()


@contextmanager
def emulator(
    loop_factory: LoopFactory, mbit_s: float, links: int
) -> Iterator[tuple[list[EmulatedHost], int]]:
    """A ring of `links` cities with one host each, and the emulator's pid."""
    profile = Profile(hops_ms=(DELAY_MS,) * max(2, links), link_mbit_s=mbit_s)
    with closing(Ports()) as ports:
        hosts = [
            EmulatedHost(site, site, f"{LOOPBACK}:{ports.reserve()}", ports.reserve())
            for site in profile.sites
        ]
        ready = multiprocessing.Event()
        arguments = (Topology(profile, tuple(hosts)), loop_factory, ready)
        process = multiprocessing.Process(target=emulate, args=arguments)
        process.start()
        try:
            ready.wait()
            assert process.pid is not None
            yield hosts, process.pid
        finally:
            process.kill()
            process.join()


async def trips(
    source: EmulatedHost, target: EmulatedHost, size_bytes: int, every_s: float
) -> list[tuple[float, float]]:
    """When each message was sent and when it had all arrived."""
    assert target.address is not None
    accepted = asyncio.Queue()
    server = await asyncio.start_server(
        lambda *ends: accepted.put_nowait(ends), *tcp.split_address(target.address), limit=1 << 20
    )
    sock, _ = await tcp.connect(target.address, f"{LOOPBACK}:{source.proxy_port}")
    _, writer = await asyncio.open_connection(sock=sock)
    reader, _far = await accepted.get()

    async def send() -> None:
        began_s = due_s = time.monotonic()
        while time.monotonic() < began_s + RUN_S:
            writer.write(STAMP.pack(time.monotonic()).ljust(size_bytes))
            await writer.drain()
            due_s += every_s
            await asyncio.sleep(due_s - time.monotonic())
        writer.close()

    sending = asyncio.create_task(send())
    times = []
    with closing(server):
        try:
            while True:
                (sent_s,) = STAMP.unpack_from(await reader.readexactly(size_bytes))
                times.append((sent_s, time.monotonic()))
        except asyncio.IncompleteReadError:
            await sending
    return times


def measure(label: str, loop: str, mbit_s: float, links: int, size_bytes: int, every_s: float) -> None:
    async def run(hosts: list[EmulatedHost]) -> list[list[tuple[float, float]]]:
        pairs = list(zip(hosts, [*hosts[1:], hosts[0]], strict=True))[:links]
        return await asyncio.gather(*(trips(*pair, size_bytes, every_s) for pair in pairs))

    with emulator(LOOPS[loop], mbit_s, links) as (hosts, pid):
        with asyncio.Runner(loop_factory=precise_loop) as runner:
            runs = runner.run(run(hosts))
        cpu_s = sum(psutil.Process(pid).cpu_times()[:2])
    span_s = runs[0][-1][1] - runs[0][0][1]
    carried_mbit_s = (len(runs[0]) - 1) * size_bytes * 8 / span_s / 1e6
    ideal_ms = DELAY_MS + size_bytes * 8 / mbit_s / 1e3
    late_ms = [(arrived_s - sent_s) * 1e3 - ideal_ms for run in runs for sent_s, arrived_s in run]
    rate = f"{carried_mbit_s:.1f} Mbit/s a link; {cpu_s / span_s:.0%} of a core"
    print(f"{label:<28}{loop:<8}{spread(late_ms) if every_s else ''}{rate}")


async def timer_lateness_ms() -> list[float]:
    """A timer alone, with no sockets."""
    late_ms = []
    for step in range(500):
        wait_s = 0.002 + step * 1e-5
        due_s = time.monotonic() + wait_s
        await asyncio.sleep(wait_s)
        late_ms.append((time.monotonic() - due_s) * 1e3)
    return late_ms


def spread(late_ms: list[float]) -> str:
    p99_ms = statistics.quantiles(late_ms, n=100)[-1]
    return f"late by {min(late_ms):.2f} least, {statistics.median(late_ms):.2f} median, {p99_ms:.2f} p99 ms; "


if __name__ == "__main__":
    for loop, loop_factory in LOOPS.items():
        with asyncio.Runner(loop_factory=loop_factory) as runner:
            print(f"{'a timer alone':<28}{loop:<8}{spread(runner.run(timer_lateness_ms()))}")
    for loop in LOOPS:
        measure("one link, 512 B messages", loop, 1000, 1, 512, 0.0073)
    for loop in LOOPS:  # Each stage of two rings sends 25,000 rows of 512 bytes a second, 128 to a step.
        measure("two rings at full load", loop, 1000, 8, 65536, 0.00512)
    measure("64 KB at 32 Mbit/s", "select", 32, 1, 65536, 0.05)
    measure("flat out at 32 Mbit/s", "select", 32, 1, 65536, 0)
    measure("flat out at 1 Gbit/s", "select", 1000, 1, 65536, 0)
