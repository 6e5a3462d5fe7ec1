"""Gives each model that an earlier release stored the checks that a new model gets.

A model that fails them loses its names on every gateway, and the others are served. One that passes is not
checked again, so an adapter that is later trained into its folder stops nothing.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from relay.agent.roster.gossip import Gossiper
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catalog import Pool
from relay.cluster.joining.replica import Replica
from relay.cluster.refusals import refusal_of, refusing
from relay.cluster.roster import Roster, next_stamp
from relay.model.adapters import refuse_adapter_in
from relay.model.checkpoint import HUB_FOLDER, CheckpointError

EVERY_S = 0.5


class Vetter:
    def __init__(self, gossiper: Gossiper, files: ModelFiles, tell: Callable[[str], None]) -> None:
        self._gossiper, self._files, self._tell = gossiper, files, tell
        # Each record is judged once, so two gateways that disagree do not keep overruling each other.
        self._judged: set[tuple[int, str, bool]] = set()

    async def look_at_records(self) -> None:
        """Before this gateway tells any machine of its pools."""
        await self._look(self._files.record_of)

    async def run(self) -> None:
        """For ever. A command may give a refused model again, or make another spec of its files."""
        while True:
            await self._look(self._files.replicas.get)
            await asyncio.sleep(EVERY_S)

    async def _look(self, replica_of: Callable[[str], Replica | None]) -> None:
        for pool in self._gossiper.roster.catalog.wanted.values():
            replica = replica_of(pool.spec)
            if replica and (key := (pool.lineage, pool.spec, replica.is_vetted)) not in self._judged:
                why = "" if replica.is_vetted else await asyncio.to_thread(_why_refused, replica)
                if why is not None or pool.spec in self._files.replicas:  # Or its files may yet come back.
                    self._judged.add(key)
                with suppress(OSError):  # A refusal holds, and is saved later.
                    if why is not None:
                        self._record(pool, replica, why)

    def _record(self, pool: Pool, replica: Replica, why: str) -> None:
        catalog = self._gossiper.roster.catalog
        why = why and f"{pool.names[0]} is not served until `relay model replace` gives it again: {why}"
        if why:
            self._tell(why)
        if why != refusal_of(pool, catalog):
            stamp = next_stamp(catalog.last_stamp, time.time())
            self._gossiper.merge(Roster(catalog=refusing(pool, why, stamp)))
        if not (why or replica.is_vetted):
            self._files.note_vetted(pool.spec)


def _why_refused(replica: Replica) -> str | None:
    """Blocks. Empty if it is not. None if this machine cannot tell, as it has only a copy or lacks a file."""
    try:
        if replica.is_original:
            _check_origin(replica)
    except CheckpointError as error:
        return str(error)
    try:
        if replica.serving.kv_cache_dtype == "int8":
            from relay.backend.cache.key_balance import check_biases  # It is slow to import.

            check_biases(replica.open().with_cache("int8"))
        elif replica.is_original:
            replica.open()
    except CheckpointError as error:
        return str(error) if replica.is_intact() else None
    return "" if replica.is_original and replica.original(replica.spec.model).exists() else None


def _check_origin(replica: Replica) -> None:
    """Only the files that were read were stored. The others may show that this is not the model."""
    spec = replica.spec
    if (folder := replica.original(spec.model)).is_dir():
        refuse_adapter_in(folder)
        if HUB_FOLDER.search(str(folder)):
            from relay.model.hub import check_stored  # It is slow to import.

            check_stored(folder, {name.removeprefix(f"{spec.model}/") for name in spec.files})
