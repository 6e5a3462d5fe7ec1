"""Gives each model that an earlier release stored the checks that a new model gets.

A model that fails them loses its names on every gateway, and the others are served. One that passes is not
checked again, so an adapter that is later trained into its folder stops nothing. The gateway that was given
the files has the last word. Until it speaks, any other asks the Hub about a model that came from there.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from relay.agent.roster.gossip import Gossiper
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catalog import Catalog, Pool
from relay.cluster.joining.replica import Replica
from relay.cluster.refusals import refusal_of, refusing, stamp_of_verdict
from relay.cluster.roster import Roster, next_stamp
from relay.cluster.settings import LONG_AGO
from relay.control.changes.recipes import recipe_of
from relay.model.adapters import refuse_adapter_in
from relay.model.checkpoint import HUB_FOLDER, CheckpointError
from relay.model.errors import UnlistedError

EVERY_S = 0.5
ASK_AGAIN_S = 30.0  # A Hub that did not answer.
BY_A_COPY = LONG_AGO  # The stamp of its verdict, which any other outranks.


class Verdict(NamedTuple):
    why: str | None  # Empty if it is not refused. None if this machine cannot tell.
    is_by_a_copy: bool = False
    holds_s: float = math.inf


class Vetter:
    def __init__(self, gossiper: Gossiper, files: ModelFiles, tell: Callable[[str], None]) -> None:
        self._gossiper, self._files, self._tell = gossiper, files, tell
        # When each verdict ends. Most never do, so gateways that disagree do not keep overruling each other.
        self._judged: dict[tuple[int, str, bool], float] = {}
        self._told: set[str] = set()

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
            if not (replica := replica_of(pool.spec)):
                continue
            if time.monotonic() < self._judged.get(key := (pool.lineage, pool.spec, replica.is_vetted), 0):
                continue
            verdict, catalog = Verdict(""), self._gossiper.roster.catalog
            if not replica.is_vetted:
                verdict = await asyncio.to_thread(_judge, replica, _snapshot_in_doubt(pool, catalog))
            if verdict != Verdict(None) or pool.spec in self._files.replicas:  # Or its files may come back.
                self._judged[key] = time.monotonic() + verdict.holds_s
            with suppress(OSError):  # A refusal holds, and is saved later.
                if verdict.why is not None:
                    self._record(pool, replica, verdict)

    def _record(self, pool: Pool, replica: Replica, verdict: Verdict) -> None:
        catalog = self._gossiper.roster.catalog
        preamble = f"{pool.names[0]} is not served until `relay model replace` gives it again"
        why = f"{preamble}: {verdict.why}" if verdict.why else ""
        if why and why not in self._told:
            self._told.add(why)
            self._tell(why)
        if verdict.is_by_a_copy:
            return self._note(pool, why, BY_A_COPY)
        if why != refusal_of(pool, catalog):
            self._note(pool, why, next_stamp(catalog.last_stamp, time.time()))
        elif HUB_FOLDER.search(str(replica.original(replica.spec.model))):
            self._note(pool, why, BY_A_COPY + 1)  # So that no copy asks the Hub, or is believed.
        if not (why or replica.is_vetted):
            self._files.note_vetted(pool.spec)

    def _note(self, pool: Pool, why: str, stamp: int) -> None:
        self._gossiper.merge(Roster(catalog=refusing(pool, why, stamp)))


def _snapshot_in_doubt(pool: Pool, catalog: Catalog) -> Path | None:
    """Where the Hub's library once cached the model, if it did, and no gateway has judged it since."""
    recipe = None if stamp_of_verdict(pool, catalog) else recipe_of(pool.spec, catalog)
    return Path(recipe.places["model"]) if recipe and HUB_FOLDER.search(recipe.places["model"]) else None


def _judge(replica: Replica, snapshot: Path | None) -> Verdict:
    """Blocks. Only the files that were read were stored. The others may show that this is not the model."""
    origin = replica.original(replica.spec.model)
    has_origin = replica.is_original and origin.exists()
    try:
        if has_origin and origin.is_dir():
            refuse_adapter_in(origin)
    except CheckpointError as error:
        return Verdict(str(error))
    try:
        if replica.serving.kv_cache_dtype == "int8":
            from relay.backend.cache.key_balance import check_biases  # It is slow to import.

            check_biases(replica.open().with_cache("int8"))
        elif replica.is_original or snapshot:
            replica.open()
    except CheckpointError as error:
        return Verdict(str(error) if replica.is_intact() else None)
    if has_origin:
        return (
            _by_the_hub(replica, origin, is_by_a_copy=False)
            if HUB_FOLDER.search(str(origin))
            else Verdict("")
        )
    return _by_the_hub(replica, snapshot, is_by_a_copy=True) if snapshot else Verdict(None)


def _by_the_hub(replica: Replica, snapshot: Path, *, is_by_a_copy: bool) -> Verdict:
    """A copy has no cache, so the Hub's silence says nothing against it."""
    from relay.model.hub import check_stored  # It is slow to import.

    spec = replica.spec
    stored = {name.removeprefix(f"{spec.model}/") for name in spec.files}
    try:
        check_stored(snapshot, replica.path(spec.model), stored)
    except UnlistedError as error:
        return Verdict(None if is_by_a_copy else str(error), is_by_a_copy, ASK_AGAIN_S)
    except CheckpointError as error:
        return Verdict(str(error), is_by_a_copy)
    return Verdict("", is_by_a_copy)
