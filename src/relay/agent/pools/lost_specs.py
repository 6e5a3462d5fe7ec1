"""Makes a pool's spec again from its recipe, when no gateway that had the spec is left.

That is so after a restore from a backup, or when the only gateway that is left was off during a change.
If the operator's files have changed since, a worker hands its copies back.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import structs

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster.gossip import FRESH_S, Gossiper
from relay.agent.specs.cluster_spec import with_options, with_origins, write_spec
from relay.agent.specs.handing_back import is_genuine, take_back
from relay.agent.specs.kept_files import can_keep
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catalog import Catalog, give_same_tokens
from relay.cluster.joining.messages import HandedBack
from relay.cluster.joining.replica import Replica
from relay.control.changes.recipes import Recipe, recipe_of
from relay.control.stopwatch import Stopwatch
from relay.errors import UserError
from relay.model.checkpoint import CheckpointError, open_checkpoint
from relay.system.terminal import Notes

EVERY_S = 0.5
# A search may read every model at hand. So the next waits this many times as long as it took, within limits.
RESTING, MAX_REST_S = 20, 600.0
FIRST_REVISION = 1  # So the real spec takes its place, if a gateway turns up with that.


def at_hand(
    folder: StateFolder, id: str, catalog: Catalog, handed: HandedBack | None = None
) -> Replica | None:
    """Blocks. As this machine has recorded it, unless its files have gone from there."""
    held = folder.replica_of(id)
    return held if held and can_keep(folder, held) else _make_again(folder, id, catalog, handed)


def _make_again(folder: StateFolder, id: str, catalog: Catalog, handed: HandedBack | None) -> Replica | None:
    """Blocks. The id shows whether the files at hand give the same tokens. Its draft model may be lacking."""
    if recipe := recipe_of(id, catalog):
        for files in _candidates(folder, recipe, handed):
            made = with_options(files, recipe, FIRST_REVISION)
            if give_same_tokens(made.spec.id, id) and can_keep(folder, made):
                return structs.replace(made, spec=structs.replace(made.spec, id=id))
    return None


def _candidates(folder: StateFolder, recipe: Recipe, handed: HandedBack | None) -> Iterator[Replica]:
    if handed:
        with suppress(UserError, CheckpointError, OSError):
            yield take_back(folder, handed, recipe)
    held = folder.replicas()[::-1]
    yield from (each for each in held if each.spec.file_options.keys() == recipe.places.keys() - {"model"})
    gone = {
        name: None for name, place in recipe.places.items() if name != "model" and not Path(place).exists()
    }
    serving = recipe.with_flags(gone).serving
    for model in (Path(recipe.places["model"]), *(each.path(each.spec.model) for each in held)):
        with suppress(UserError, CheckpointError, OSError):
            made = write_spec(open_checkpoint(model), serving, recipe.layout, 0, Notes())
            yield with_origins(made, held)


class LostSpecs:
    def __init__(self, folder: StateFolder, gossiper: Gossiper, files: ModelFiles) -> None:
        self._folder, self._gossiper, self._files = folder, gossiper, files
        self._lacking = Stopwatch[str]()
        self._next_search_s: dict[str, float] = {}  # For each that is lost, and has been searched for.
        self._handed: dict[str, HandedBack] = {}

    @property
    def asked_for(self) -> tuple[str, ...]:
        """Of the workers."""
        return tuple(self._next_search_s.keys() - self._handed.keys() - self._files.replicas.keys())

    def is_taking_back(self) -> bool:
        """Whether some files have been handed back, and their weights are still being checked."""
        return bool(self._handed.keys() - self._next_search_s.keys())

    def take(self, id: str, handed: HandedBack) -> None:
        """Raises ValueError."""
        if not is_genuine(handed, id):
            raise ValueError(f"these are not the files of {id}")
        self._handed[id] = handed
        self._next_search_s.pop(id, None)

    async def run(self) -> None:
        """For ever."""
        while True:
            await self.look(time.monotonic)
            await asyncio.sleep(EVERY_S)

    async def look(self, clock: Callable[[], float]) -> None:
        gossiper, catalog = self._gossiper, self._gossiper.roster.catalog
        lost = {pool.spec for pool in catalog.wanted.values() if gossiper.is_level}
        lost = lost.difference(self._files.replicas, *(each.specs for each in gossiper.answering.values()))
        self._lacking.observe(lost, clock())
        self._next_search_s = {id: at_s for id, at_s in self._next_search_s.items() if id in lost}
        self._handed = {id: each for id, each in self._handed.items() if id in lost}
        for id in self._lacking.past(FRESH_S):
            if (began_s := clock()) >= self._next_search_s.get(id, began_s):
                await self._search(id, catalog, handed := self._handed.get(id))
                if handed is self._handed.get(id):
                    rest_s = min(max(RESTING * (clock() - began_s), FRESH_S), MAX_REST_S)
                    self._next_search_s[id] = clock() + rest_s

    async def _search(self, id: str, catalog: Catalog, handed: HandedBack | None) -> None:
        made = await asyncio.to_thread(at_hand, self._folder, id, catalog, handed)
        if made and made != self._folder.replica_of(id):
            with suppress(UserError, OSError):
                await self._files.announce(made)
