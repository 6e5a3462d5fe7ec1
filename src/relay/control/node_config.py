"""What an agent tells the nodes that it runs, in a file that they watch. No change of it restarts them.

It is always whole, so a node that misses one change has lost nothing.
"""

import asyncio
import math
import os
import signal
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from msgspec import Struct

from relay.options import LiveOptions
from relay.system.disk import LOOK_EVERY_S, Watched

CANNOT_OPEN = "cannot open a pool"  # When a node logs this, its agent checks the files again.
STAY = signal.SIGUSR2  # To a worker, it takes SIGTERM back.


class PoolConfig(Struct, frozen=True):
    id: str
    replica: str  # The path of the agent's record of its spec and files.
    names: tuple[str, ...] = ()  # The models that new requests get from it. None as it comes up or retires.
    coordinators: tuple[str, ...] = ()  # Their addresses, the nearest first.
    machines: int = 1  # Its workers in the roster. Cells get conversations in proportion.
    is_held: bool = True  # By this machine's coordinator.
    departed: tuple[str, ...] = ()  # Machines that have moved to other pools.
    refusals: dict[str, str] = {}  # The names that it would have but for a refusal, each with the reason.


class NodeConfig(Struct, frozen=True):
    settings: LiveOptions = LiveOptions()
    pools: tuple[PoolConfig, ...] = ()
    names: tuple[str, ...] = ()  # Of every model, the default first, even if its files are not here.
    fetched_spec: str = ""  # Its worker could start with that at once, if it were assigned there.


class NodeConfigFile(Watched[NodeConfig]):
    """Call it for the latest."""

    def __init__(self, path: Path) -> None:
        super().__init__(path, _parse)
        self.path, self._dated = path, path.with_suffix(".date")

    def write(self, node_config: NodeConfig) -> None:
        """Raises OSError, and the nodes then go on with the last."""
        self.publish(msgspec.json.format(msgspec.json.encode(node_config)).decode())

    def date(self, as_of_s: float) -> None:
        """Say when they were last known to be the cluster's. That takes no room. Raises OSError."""
        os.close(os.open(self._dated, os.O_CREAT, 0o600))
        os.utime(self._dated, (as_of_s, as_of_s))

    def as_of_s(self) -> float:
        """By the wall clock, which runs on while a machine is suspended. With no date, it never ages."""
        try:
            return self._dated.stat().st_mtime
        except OSError:
            return math.inf

    async def changes(self) -> AsyncIterator[NodeConfig]:
        """The present node config, and then each new one. Any number of tasks may follow it."""
        last = None
        while True:
            if (node_config := self()) is not last:
                yield (last := node_config)
            await asyncio.sleep(LOOK_EVERY_S)


def _parse(text: str) -> NodeConfig:
    """A damaged file counts as empty, until the agent has written it again."""
    try:
        return msgspec.json.decode(text, type=NodeConfig)
    except msgspec.DecodeError:
        return NodeConfig()
