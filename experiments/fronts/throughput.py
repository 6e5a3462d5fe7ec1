"""How many tokens a second can one gateway's machine stream? **The rings are stand-ins:** see `hollow`.

    .venv/bin/python -m experiments.fronts.throughput --cores 0-3 --others 4-11 [--streams 250,500] [-- FLAGS]

A real `relay serve --no-worker` has `--cores` to itself, with its agent and etcd. Chats of 400 tokens, with
prompts of 250, follow each other on every connection, and the rings give each 20 tokens a second.

A gateway that falls behind sends several tokens in an event, and so can pass almost any number of them late.
So a load is *sustained* only if 95% of its tokens come, and 99% of events within 0.1 s of their time.
To compare with an older version, copy this folder into its checkout.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import httpx
import psutil
import uvloop

from experiments.fronts.hollow import TOKEN, TOKENS_PER_S, run_rings
from relay.processes import LOOPBACK, Ports, temporary_folder
from relay.transport.tcp import allow_many_connections
from tools.machines import Machine, Machines

RINGS, RING_PROCESSES = 8, 2
OUTPUT_TOKENS, PROMPT_CHARS = 400, 700
RAMP_S, WARM_S, MEASURED_S, LATE_S = 8, 3, 8, 0.1
TEXT = Path(argparse.__file__).read_text()


class Chatter(asyncio.Protocol):
    """As lean a client as can be, so that it is not what limits the load."""

    def __init__(self, counts: Counter[str]) -> None:
        self._counts, self._heard_s = counts, 0.0

    def connection_made(self, transport: Any) -> None:
        self._transport = transport
        self._ask(random.randint(1, OUTPUT_TOKENS))

    def _ask(self, tokens: int) -> None:
        start, self._heard_s = random.randrange(len(TEXT) - PROMPT_CHARS), 0
        messages = [{"role": "user", "content": TEXT[start : start + PROMPT_CHARS]}]
        body = json.dumps(
            {"messages": messages, "max_tokens": tokens, "stream": True, "user": f"u{start % 1000}"}
        )
        head = f"POST /v1/chat/completions HTTP/1.1\r\nHost: {LOOPBACK}\r\nContent-Length: {len(body)}"
        self._transport.write(f"{head}\r\n\r\n{body}".encode())

    def data_received(self, data: bytes) -> None:
        counts = self._counts
        if tokens := data.count(TOKEN.encode()):
            now_s, last_s = time.monotonic(), self._heard_s
            self._heard_s = now_s
            counts["tokens"] += tokens
            counts["events"] += data.count(b"data: {")
            counts["late"] += 0 < last_s < now_s - 1 / TOKENS_PER_S - LATE_S
        counts["errors"] += b'"error"' in data
        if data.endswith(b"\r\n0\r\n\r\n"):
            self._ask(OUTPUT_TOKENS)


async def chat(port: int, streams: int) -> Counter[str]:
    allow_many_connections()
    loop, counts, began_s = asyncio.get_running_loop(), Counter[str](), time.monotonic()
    transports = []
    for number in range(streams):
        await asyncio.sleep(max(0, began_s + RAMP_S * number / streams - time.monotonic()))
        transports.append((await loop.create_connection(lambda: Chatter(counts), LOOPBACK, port))[0])
    await asyncio.sleep(WARM_S)
    before = counts - Counter(errors=counts["errors"])
    await asyncio.sleep(MEASURED_S)
    for transport in transports:
        transport.abort()
    return counts - before


def run(work: Callable[..., Coroutine[None, None, Any]], *arguments: object) -> Any:
    return uvloop.run(work(*arguments))


def processor_s(gateway: Machine) -> Counter[str]:
    used, agent = Counter[str](), psutil.Process(gateway.process.pid)
    for process in (agent, *agent.children(recursive=True)):
        with suppress(psutil.Error):
            kind = next((word for word in ("gateway", "front") if word in process.cmdline()), "rest")
            used[kind] += sum(process.cpu_times()[:2])
    return used


def measure(gateway: Machine, streams: int, processes: int) -> float:
    """Returns the tokens a second, or zero if they were not sustained."""
    with ProcessPoolExecutor(processes) as pool:
        port = httpx.URL(gateway.url).port
        loads = [pool.submit(run, chat, port, streams // processes) for _ in range(processes)]
        time.sleep(RAMP_S + WARM_S)
        before = processor_s(gateway)
        time.sleep(MEASURED_S)
        used, counts = processor_s(gateway) - before, sum((load.result() for load in loads), Counter[str]())
    per_s, late = counts["tokens"] / MEASURED_S, counts["late"] / max(counts["events"], 1)
    cores = " ".join(f"{kind} {used_s / MEASURED_S:.2f}" for kind, used_s in sorted(used.items()))
    rates = f"{per_s:.0f} tokens/s, {counts['events'] / MEASURED_S:.0f} events/s"
    print(f"{streams}: {rates}, {late:.1%} late, {counts['errors']} errors; cores: {cores}", flush=True)
    return per_s * (per_s >= 0.95 * streams * TOKENS_PER_S and late <= 0.01 and not counts["errors"])


def cores_in(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cores", type=cores_in, required=True)
    parser.add_argument("--others", type=cores_in, required=True)
    parser.add_argument("--streams", default="300,450,600,750,900,1200,1800,2400,3000,3600,4500,6000")
    parser.add_argument("flags", nargs="*")
    given = parser.parse_args()
    with (
        temporary_folder("-relay") as folder,
        closing(Machines(folder)) as machines,
        closing(Ports()) as ports,
    ):
        os.sched_setaffinity(0, given.cores)
        gateway = machines.serve("toy", "--no-worker", f"--rings={RINGS}", *given.flags)
        os.sched_setaffinity(0, given.others)
        machines.wait_until(gateway.nodes)
        for _ in range(RING_PROCESSES):
            arguments = gateway.folder.path, folder, [ports.reserve() for _ in range(RINGS // RING_PROCESSES)]
            multiprocessing.Process(target=run, args=(run_rings, *arguments), daemon=True).start()
        try:
            machines.wait_until(
                lambda: sum(each.role == "stage" for each in gateway.nodes().values()) == RINGS
            )
            clients, rates = max(len(given.others) - RING_PROCESSES, 1), list[float]()
            for streams in map(int, given.streams.split(",")):
                rates.append(measure(gateway, streams, clients))
                if rates[-2:] == [0, 0]:
                    break
        finally:
            for child in multiprocessing.active_children():
                child.kill()
    print(f"sustained {max(rates):.0f} tokens/s")


if __name__ == "__main__":
    main()
