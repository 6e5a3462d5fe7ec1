"""What `relay serve` asks of its cluster, each time that it starts.

It asks for a change only when its command has changed. So a reboot never undoes `relay model replace`.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict
from pathlib import Path

import msgspec
from msgspec.structs import replace

from relay.agent.cluster_spec import write_spec
from relay.agent.gossip import Gossiper
from relay.agent.model_files import ModelFiles
from relay.agent.state_folder import StateFolder
from relay.agent.steward import Steward
from relay.control.joining.catalog import Catalog, Phase, Pool
from relay.control.joining.messages import Layout
from relay.control.joining.replica import Replica
from relay.control.joining.roster import Roster
from relay.control.joining.settings import MOST
from relay.disk import LOOK_EVERY_S, write_whole
from relay.errors import UserError
from relay.model.checkpoint import Checkpoint, CheckpointError
from relay.options import LiveOptions, ServingOptions, flags
from relay.terminal import Terminal

DECIDING_S = 120.0  # After this long, the API opens with the last model.
OVERRULED = (
    "The cluster goes on with what `relay model` last chose, since this command is as it was before that."
)


def command_of(model: str, serving: ServingOptions, layout: Layout) -> bytes:
    """What it asks of a pool, as typed. Finding this out opens no file."""
    defaults, live = asdict(ServingOptions()), asdict(LiveOptions())
    given = {name: str(value) for name, value in asdict(serving).items() if value != defaults[name]}
    options = {name: value for name, value in given.items() if name not in live}
    return msgspec.json.encode((model, options, layout.stages, layout.rings, layout.sites), order="sorted")


def is_overruled(folder: StateFolder, command: bytes) -> bool:
    """Whether it is last time's command, whose pool has since been replaced. Then its model may have gone.

    Raises UserError if no model that the cluster serves can be had.
    """
    roster, last = folder.roster, Replica.found_at(folder.served)
    if not (last and folder.serve_command.exists() and folder.serve_command.read_bytes() == command):
        return False
    catalog = roster.catalog
    if any(pool.is_from_serve for pool in catalog.wanted.values()):
        return False
    held = [each for pool in set(catalog.current.values()) if (each := folder.replica_of(pool.spec))]
    lost = [_model_of(each) for each in held if each.is_original and not each.is_intact()]
    if not held or _model_of(last) in lost:  # New files in the place that the command names are a change.
        return False
    if len(lost) == len(held) and len(roster.current_gateways) == 1:
        raise UserError(
            f"`relay model` last chose {lost[0]}, which has changed or gone; put it back, serve another "
            f"MODEL, or delete {folder.serve_command} to go back to this one"
        )
    return True


def _model_of(replica: Replica) -> Path:
    return replica.path(replica.spec.model)


def note_command(folder: StateFolder, command: bytes) -> None:
    with suppress(OSError):
        write_whole(folder.serve_command, command)


def spec_to_serve(
    folder: StateFolder, checkpoint: Checkpoint, serving: ServingOptions, layout: Layout, terminal: Terminal
) -> Replica:
    """If nothing has changed it is last time's, so that nothing need be written."""
    last = Replica.found_at(folder.served)
    stamps = (*(each.stamp for each in folder.roster.catalog.pools.values()), last.spec.stamp if last else 0)
    replica = write_spec(checkpoint, serving, layout, max(stamps), terminal)
    held = folder.replica_of(replica.spec.id)
    is_same = held and replace(held.spec, stamp=replica.spec.stamp) == replica.spec
    return replace(replica, spec=held.spec) if held and is_same else replica


def ask_for(
    replica: Replica, names: tuple[str, ...], folder: StateFolder, files: ModelFiles, terminal: Terminal
) -> None:
    roster, spec = folder.roster, replica.spec.id
    last, wanted = _last_asked(roster.catalog), roster.catalog.wanted.values()
    is_as_before = last is not None and last.spec == spec and not last.failure
    is_served = any(each.spec == spec for each in wanted)
    held = (folder.replica_of(each.spec) for each in wanted)
    if not (is_as_before and (is_served or any(_has_files(each, roster) for each in held))):
        change = _replacement(replica, names, folder, roster)
        files.announce(replica)
        folder.save_roster(roster.merge(Roster(catalog=change)))
    elif is_served:
        files.use(replica)
    else:
        terminal.say(OVERRULED)
    with suppress(OSError):
        write_whole(folder.served, msgspec.json.encode(replica))


def _last_asked(catalog: Catalog) -> Pool | None:
    asked = (each for each in catalog.pools.values() if each.is_from_serve)
    return max(asked, key=lambda each: each.stamp, default=None)


def choose_settings(
    folder: StateFolder, options: LiveOptions, now_ms: int, tell: Callable[[str], None]
) -> None:
    roster = folder.roster
    if (change := roster.catalog.settings.serve_with(options, now_ms)).chosen:
        folder.save_roster(roster := roster.merge(Roster(catalog=Catalog(settings=change))))
    for name, value in asdict(roster.catalog.settings.options).items():
        if value != min(getattr(options, name), MOST):
            tell(f"{flags(**{name: f'{value:g}'})[0]} holds, as `relay config set` last chose.")


def _replacement(replica: Replica, names: tuple[str, ...], folder: StateFolder, roster: Roster) -> Catalog:
    """Of the model with one of these names, or else of its own last. If that was removed, it is added."""
    catalog, spec = roster.catalog, replica.spec
    stamp = max([spec.stamp, *(each.stamp + 1 for each in catalog.pools.values())])
    wanted, last = catalog.wanted.values(), _last_asked(catalog)
    namesakes = [each for each in wanted if set(names) & set(each.names)]
    own = [each for each in wanted if last is None or each.lineage == last.lineage]
    lineage = next((each.lineage for each in (*namesakes, *own)), stamp if wanted else 0)
    earlier = [id for id, each in catalog.live.items() if each.lineage == lineage]
    pool = Pool(Phase.STARTING, stamp, spec.id, names, lineage, may_interrupt=True, is_from_serve=True)
    serving = {catalog.pools[id].spec for id in earlier if id in catalog.current}
    if pool.is_addition or any(_could_serve(folder.replica_of(each), roster) for each in serving):
        return Catalog({pool.id: pool})
    return Catalog({pool.id: replace(pool, phase=Phase.OPEN)}).merge(catalog.advance(earlier, Phase.CLOSED))


def _could_serve(held: Replica | None, roster: Roster) -> bool:
    """Whether a pool is worth keeping until its successor serves. A lone machine's has already stopped."""
    if len(roster.machines.keys() - roster.removed) < 2:
        return False
    if held and len(roster.workers) < held.spec.layout.stages:
        return False
    return _has_files(held, roster)


def _has_files(held: Replica | None, roster: Roster) -> bool:
    return len(roster.current_gateways) > 1 or (held is not None and held.is_intact())


async def until_decided(folder: StateFolder, steward: Steward, gossiper: Gossiper) -> None:
    """Whoever waits for this `relay serve` to be healthy expects its model, unless that cannot be served."""
    own = Replica.found_at(folder.served)
    starting = gossiper.roster.catalog.starting.items()
    for id in (id for id, pool in starting if own and pool.is_from_serve and pool.spec == own.spec.id):
        deadline_s = time.monotonic() + DECIDING_S
        while id in gossiper.roster.catalog.live and time.monotonic() < deadline_s:
            is_stuck = (step := steward.step_of(id)) and step.is_stuck
            if is_stuck or any(each.id == id and each.names for each in folder.orders().pools):
                break
            await asyncio.sleep(LOOK_EVERY_S)


def migrate_record(folder: StateFolder, *, is_serve: bool) -> None:
    """Relay 0.3 and 0.4 had one spec, and no pools. Every gateway makes the same pool of it."""
    last = Replica.found_at(folder.served)
    if last is None or last.spec.id:
        return
    last = replace(last, spec=last.spec.identified())
    last = replace(last, is_original=not last.path(last.spec.model).is_relative_to(folder.files))
    folder.save_replica(last)
    if folder.roster.gateways:
        choose_settings(folder, last.serving, last.spec.stamp, lambda _: None)
    if (roster := folder.roster).gateways and not roster.catalog.pools:
        with suppress(CheckpointError):  # Its files have gone, so it waits to hear from another gateway.
            pool = Pool(
                Phase.OPEN, last.spec.stamp, last.spec.id, last.names(last.open()), is_from_serve=True
            )
            folder.save_roster(roster.merge(Roster(catalog=Catalog({pool.id: pool}))))
    if is_serve:
        write_whole(folder.served, msgspec.json.encode(last))
    else:
        folder.served.unlink()
