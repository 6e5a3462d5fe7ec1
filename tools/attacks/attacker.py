"""Carries out an attack: many connections, each sending its bytes over and over."""

import asyncio
import itertools
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Literal, NamedTuple

from relay.system.processes import LOOPBACK

PAUSE_S = 0.05  # Between one connection's end and its successor.
HANG_UP_S = 0.5


class Attack(NamedTuple):
    connections: int
    payloads: Callable[[], Sequence[bytes]]  # The connections take them in turn.
    # What a connection does once it has sent its payload.
    then: Literal["reads", "never reads", "hangs up"] = "reads"


async def carry_out(attack: Attack, payloads: Sequence[bytes], port: int, seconds: float) -> Counter[str]:
    """Returns how many of each status the attacker got."""
    statuses: Counter[str] = Counter()
    turns = itertools.cycle(payloads)

    async def persist() -> None:
        while True:
            with suppress(OSError):
                await _connect_once(attack, next(turns), port, statuses)
            await asyncio.sleep(PAUSE_S)

    with suppress(TimeoutError):
        async with asyncio.timeout(seconds), asyncio.TaskGroup() as tasks:
            for _ in range(attack.connections):
                tasks.create_task(persist())
    return statuses


async def _connect_once(attack: Attack, payload: bytes, port: int, statuses: Counter[str]) -> None:
    reader, writer = await asyncio.open_connection(LOOPBACK, port)
    try:
        writer.write(payload)
        if attack.then == "hangs up":
            await asyncio.sleep(HANG_UP_S)
            return
        statuses[(await reader.readline())[len("HTTP/1.1 ") :][:3].decode() or "closed"] += 1
        if attack.then == "never reads":
            await asyncio.Event().wait()
        while await reader.read(2**16):
            pass
    finally:
        writer.transport.abort()
