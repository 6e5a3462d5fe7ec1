"""Makes a pool's spec again from its recipe, when no gateway that had the spec is left.

That is so after a restore from a backup, or when the only gateway that is left was off during a change.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from msgspec import structs

from relay.agent.cluster_spec import with_options, with_origins, write_spec
from relay.agent.gossip import FRESH_S, Gossiper
from relay.agent.kept_files import can_keep
from relay.agent.model_files import ModelFiles
from relay.agent.state_folder import StateFolder
from relay.control.changes.recipes import Recipe, recipe_of
from relay.control.joining.catalog import TOKENS_DIGITS, Catalog
from relay.control.joining.replica import Replica
from relay.control.stopwatch import Stopwatch
from relay.errors import UserError
from relay.model.checkpoint import CheckpointError, open_checkpoint
from relay.terminal import Notes

EVERY_S = 0.5
FIRST_REVISION = 1  # So the real spec takes its place, if a gateway turns up with that.


def at_hand(folder: StateFolder, id: str, catalog: Catalog) -> Replica | None:
    """Blocks. As this machine has recorded it, unless its files have gone from there."""
    held = folder.replica_of(id)
    return held if held and can_keep(folder, held) else make_again(folder, id, catalog)


def make_again(folder: StateFolder, id: str, catalog: Catalog) -> Replica | None:
    """Blocks. The id shows whether the files at hand give the same tokens. Its draft model may be lacking."""
    if recipe := recipe_of(id, catalog):
        for files in _candidates(folder, recipe):
            made = with_options(files, recipe, FIRST_REVISION)
            if made.spec.id[:TOKENS_DIGITS] == id[:TOKENS_DIGITS] and can_keep(folder, made):
                return structs.replace(made, spec=structs.replace(made.spec, id=id))
    return None


def _candidates(folder: StateFolder, recipe: Recipe) -> Iterator[Replica]:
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


async def keep_specs(folder: StateFolder, gossiper: Gossiper, files: ModelFiles) -> None:
    """For ever."""
    lacking = Stopwatch[str]()
    while True:
        catalog, others = gossiper.roster.catalog, gossiper.answering.values()
        lost = {pool.spec for pool in catalog.wanted.values() if gossiper.is_level} - files.replicas.keys()
        lacking.observe(lost.difference(*(each.specs for each in others)), time.monotonic())
        for id in lacking.past(FRESH_S):
            made = await asyncio.to_thread(at_hand, folder, id, catalog)
            if made and made != folder.replica_of(id):
                with suppress(UserError, OSError):
                    await files.announce(made)
            lacking = Stopwatch()
        await asyncio.sleep(EVERY_S)
