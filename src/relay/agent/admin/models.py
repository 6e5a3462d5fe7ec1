"""`relay model`, as a control server does it: checks that a change can work, records it, and watches it.

Nothing here carries a change out. Once it is recorded, every gateway's `PoolController` will.
"""

import asyncio
import dataclasses
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import PurePosixPath
from typing import NamedTuple

from msgspec.structs import replace

from relay.agent.admin.commands import Commands, saving
from relay.agent.pools.pool_controller import PoolController, planning_of
from relay.agent.roster.gossip import Gossiper
from relay.agent.specs.cluster_spec import with_options
from relay.agent.specs.new_spec import check_options, spec_for
from relay.cluster.catalog import Catalog, Phase, Pool
from relay.cluster.joining.replica import Replica
from relay.cluster.refusals import refusal_of
from relay.cluster.roster import Roster, next_stamp
from relay.cluster.settings import choice_of
from relay.control.changes.commands import DOWNTIME, NameModel, PoolInfo, ServeModel, State
from relay.control.changes.precedence import OF_MODEL, commanded, overruling, removal
from relay.control.changes.recipes import Recipe, note_recipe, recipe_for
from relay.control.changes.sight import Sight
from relay.control.changes.staffing import Loss, Staffing, interrupting, staff
from relay.control.changes.steps import LIMITS_S
from relay.control.etcd.bodies import EtcdError
from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.model.checkpoint import COMMIT
from relay.options import listed

LOOK_EVERY_S = 0.25
MAX_WAIT_S = 600.0
MAX_MODELS = 64  # Every gateway holds each, and every front its tokenizer.
SETTLING_S = 120.0  # How long a change waits for the machines that an earlier one is about to free.
RESTART_S, FETCHED_BYTES_PER_S = 15, 10**8  # For the estimate of downtime. See journal/pools.md.


class _Change(NamedTuple):
    replica: Replica
    recipe: Recipe
    flags: Collection[str]  # Those of `relay serve` that it overrules.
    live: Mapping[str, float]  # Settings of the same command.


class Models:
    def __init__(self, gossiper: Gossiper, pool_controller: PoolController, commands: Commands) -> None:
        self._gossiper, self._pool_controller = gossiper, pool_controller
        self._files, self._commands = pool_controller.files, commands

    @property
    def _catalog(self) -> Catalog:
        return self._gossiper.roster.catalog

    def every_pool(self) -> list[PoolInfo]:
        served = self._catalog.current.keys() - self._catalog.unconfirmed
        infos = [self._describe(id, is_settled=id in served) for id in self._catalog.live]
        refusals = {id: refusal_of(self._catalog.pools[id], self._catalog) for id in served}
        return [
            replace(x, state="refused", detail=why) if (why := refusals.get(x.pool)) else x for x in infos
        ]

    async def add(self, asked: ServeModel) -> PoolInfo:
        names = tuple(dict.fromkeys(listed(asked.name)))
        if not (names and asked.name.isprintable()):
            raise UserError("--name must be printable text, with commas between several names")
        if not self._catalog.current:
            raise UserError("every model has been removed; start `relay serve` again, with the one to serve")
        base = self._recipe_of(next(iter(self._catalog.current.values())))
        replica, _, notes = await asyncio.to_thread(
            spec_for, asked, names, base, self.next_stamp(), is_added=True
        )
        async with self._commands.exclusively():
            id = await self._add(replica, names)
        return replace(await self.outcome(id, wait=asked.wait), notes=notes)

    async def _add(self, replica: Replica, names: tuple[str, ...]) -> str:
        change = _Change(replica, recipe_for(replica), OF_MODEL, {})
        if id := self._pending(replica):
            return await self._record(self._catalog.pools[id], change)
        wanted = self._catalog.wanted.values()
        if taken := [name for pool in wanted for name in pool.names if name in names]:
            raise ApiError(
                409,
                "model_exists",
                f"a model is already called {taken[0]}; replace it, or choose another --name",
            )
        if len({pool.lineage for pool in wanted}) >= MAX_MODELS:
            raise UserError(f"a cluster serves at most {MAX_MODELS} models; remove one first")
        stamp = self.next_stamp()
        return await self._begin(Pool(Phase.STARTING, stamp, replica.spec.id, names, lineage=stamp), change)

    async def replace(self, asked: ServeModel) -> PoolInfo:
        base = self._recipe_of(old := await self._with_confirmed_settings(asked.name))
        held = self._files.record_of(old.spec)
        replica, kept, notes = await asyncio.to_thread(
            spec_for, asked, old.names, base, self.next_stamp(), held, is_added=False
        )
        sets_stages = asked.stages or replica.spec.layout.stages != base.layout.stages
        flags = [name for name in OF_MODEL if name not in kept] + (["stages"] if sets_stages else [])
        change = _Change(replica, recipe_for(replica), flags, {})
        async with self._commands.exclusively():
            id = await self._replace(asked.name, old, change, allow_downtime=asked.allow_downtime)
        return replace(await self.outcome(id, wait=asked.wait), notes=notes)

    async def _with_confirmed_settings(self, name: str) -> Pool:
        """Its pool. Or a replacement might inherit half of a `relay config set` that is then given up."""
        deadline_s = time.monotonic() + MAX_WAIT_S
        while (pool := self._named(name)).phase is Phase.SWITCHING and any(
            map(pool.is_same_model, self._catalog.retiring.values())
        ):
            if time.monotonic() > deadline_s:
                raise _under_way(name)
            await asyncio.sleep(LOOK_EVERY_S)
        return pool

    async def change_options(
        self, name: str, options: Mapping[str, object], live: Mapping[str, float], *, allow_downtime: bool
    ) -> str:
        """Replace a model by one of the same files. Returns the pool whose `outcome` tells how that goes."""
        if not (held := self._files.record_of((old := self._named(name)).spec)):
            why = "this gateway has yet to fetch what is served; if none has it, run `relay model replace`"
            raise ApiError(503, "catching_up", f"nothing has changed: {why}")
        recipe = self._recipe_of(old).with_flags(options)
        await asyncio.to_thread(check_options, replica := with_options(held, recipe, self.next_stamp()))
        async with self._commands.exclusively():
            if self._starting_in(old.lineage) and not self._pending(replica):  # This would cancel it.
                raise _under_way(name)
            change = _Change(replica, recipe, options.keys(), live)
            return await self._replace(name, old, change, allow_downtime=allow_downtime)

    async def _replace(self, name: str, old: Pool, change: _Change, *, allow_downtime: bool) -> str:
        """The change has inherited from `old`, perhaps before a long download."""
        pools, spec = self._catalog.open.values(), change.replica.spec.id
        sure = [each for each in pools if (each.lineage, each.phase) == (old.lineage, Phase.OPEN)]
        if sure and sure[-1].spec == spec:
            return await self._record(sure[-1], change, instead_of=self._starting_in(old.lineage))
        if id := self._pending(change.replica):
            return await self._record(self._catalog.pools[id], change)
        if ((now := self._named(name)).lineage, now.spec) != (old.lineage, old.spec):
            why = f"another command changed {name} meanwhile; give this one again"
            raise ApiError(409, "conflict", f"nothing has changed: {why}")
        pool = Pool(Phase.STARTING, self.next_stamp(), spec, old.names, old.lineage, allow_downtime)
        return await self._begin(pool, change)

    async def remove(self, asked: NameModel) -> PoolInfo:
        async with self._commands.exclusively():
            catalog, lineage = self._catalog, self._named(asked.name).lineage
            if all(pool.lineage == lineage for pool in catalog.current.values()):
                raise ApiError(
                    409, "last_model", f"{asked.name} is the only model; replace it, or add another first"
                )
            ids = [id for id, pool in catalog.live.items() if pool.lineage == lineage]
            note = Catalog(settings=removal(lineage, self.next_stamp()))
            await self._commands.confirm(Roster(catalog=catalog.advance(ids, Phase.REMOVED).merge(note)))
        return await self._settled(ids[0], wait=asked.wait)

    async def cancel(self, asked: NameModel) -> PoolInfo:
        async with self._commands.exclusively():
            lineages = (pool.lineage for pool in self._catalog.live.values() if asked.name in pool.names)
            if not (ids := [id for lineage in lineages for id in self._starting_in(lineage)]):
                raise ApiError(
                    404, "no_such_change", f"no change of {asked.name} is under way; see `relay model list`"
                )
            await self._commands.confirm(Roster(catalog=self._abandoning(ids)))
            await self._gossiper.spread()
        if ids[0] in self._catalog.current:
            raise ApiError(409, "too_late", f"the new {asked.name} has just begun to serve")
        return self._describe(ids[0], is_settled=True)

    def _starting_in(self, lineage: int) -> list[str]:
        return [id for id, pool in self._catalog.unconfirmed.items() if pool.lineage == lineage]

    def _abandoning(self, ids: Collection[str]) -> Catalog:
        catalog = self._catalog
        change = catalog.advance(ids, Phase.CANCELLED)
        for pool in (catalog.pools[id] for id in ids if catalog.pools[id].is_from_serve):
            change = change.merge(Catalog(settings=overruling(pool, catalog, self.next_stamp())))
        return change

    def _pending(self, replica: Replica) -> str | None:
        """So a command that was cut off, or not confirmed, may simply be given again."""
        return next(
            (id for id, pool in self._catalog.unconfirmed.items() if pool.spec == replica.spec.id), None
        )

    def _named(self, name: str) -> Pool:
        catalog = self._catalog
        for id, pool in catalog.current.items():
            if name in catalog.names_of(id):
                return pool
        known = ", ".join(dict.fromkeys(name for pool in catalog.current.values() for name in pool.names))
        raise ApiError(
            404, "model_not_found", f"no model called {name} is served; there is {known or 'none'}"
        )

    def _recipe_of(self, pool: Pool) -> Recipe:
        """A model can be replaced though its files are lost, and even if all record of them is."""
        if recipe := self._files.recipe_of(pool.spec, self._catalog):
            return recipe
        is_held_elsewhere = any(pool.spec in each.specs for each in self._gossiper.answering.values())
        if is_held_elsewhere or not (records := self._files.records()):
            why = "this gateway has yet to fetch what is served"
            raise ApiError(503, "catching_up", f"nothing has changed: {why}")
        return recipe_for(records[0])

    def next_stamp(self) -> int:
        return next_stamp(self._catalog.last_stamp, time.time())

    async def _begin(self, pool: Pool, change: _Change) -> str:
        try:
            found, sight = await self._staffing(pool, change.replica)
        except EtcdError as error:
            raise ApiError(503, "not_confirmed", f"nothing has changed: {error}") from None
        if not pool.is_addition:
            self._named(pool.names[0])  # Or it would bring back a model that was removed meanwhile.
        if found.lack:
            raise ApiError(409, "does_not_fit", f"nothing has changed: {found.lack}")
        if found.loss is Loss.SERVICE and not pool.may_interrupt:
            switched = self._catalog.merge(interrupting(pool, found.recruits, sight))
            about = _about_downtime(change.replica, streams_follow=switched.takes_over_streams(pool.id))
            raise ApiError(409, DOWNTIME, about)
        return await self._record(replace(pool, may_interrupt=found.loss is Loss.SERVICE), change)

    async def _record(self, pool: Pool, change: _Change, instead_of: Collection[str] = ()) -> str:
        """In one write. The pool may be known already, and then its files may have moved."""
        with saving():
            await self._files.announce(change.replica)
        stamp = self.next_stamp()
        settings = choice_of(change.live, stamp).merge(commanded(change.flags, pool.lineage, stamp))
        settings = settings.awaiting(pool.id).merge(note_recipe(pool.spec, change.recipe, self._catalog))
        catalog = Catalog({pool.id: pool}, settings=settings).merge(self._abandoning(instead_of))
        await asyncio.shield(self._commands.confirm(Roster(catalog=catalog)))
        return pool.id

    async def _staffing(self, pool: Pool, replica: Replica) -> tuple[Staffing, Sight]:
        needs, began_s = await asyncio.to_thread(planning_of, replica), time.monotonic()
        while True:
            sight = await self._pool_controller.look()
            sight = dataclasses.replace(sight, planning={**sight.planning, pool.spec: needs})
            found, now_s = staff(pool.id, pool, [], sight, Loss.SERVICE), time.monotonic()
            are_moving = not sight.is_at_rest and now_s - self._pool_controller.changed_s < LIMITS_S["absent"]
            may_improve = (are_moving or sight.catalog.retiring) and now_s - began_s < SETTLING_S
            is_hopeless = needs.stages > len(sight.workers)
            if is_hopeless or not may_improve or not (found.lack or found.loss is Loss.SERVICE):
                return found, sight
            await asyncio.sleep(LOOK_EVERY_S)

    async def outcome(self, id: str, *, wait: bool = True) -> PoolInfo:
        """Raises ApiError if the pool will never serve, or with `wait` does not in time."""
        info = await self._settled(id, wait=wait)
        if info.state not in ("starting", "serving"):
            raise ApiError(409, "abandoned", info.why_not_serving)
        return info

    async def _settled(self, id: str, *, wait: bool) -> PoolInfo:
        deadline_s = time.monotonic() + MAX_WAIT_S
        while not (info := await self.info(id)).is_settled and wait:
            if time.monotonic() > deadline_s:
                raise ApiError(
                    503, "not_confirmed", f"the change goes on ({info.detail}); see /admin/models/{id}"
                )
            await asyncio.sleep(LOOK_EVERY_S)
        return info

    async def info(self, id: str) -> PoolInfo:
        catalog = self._catalog
        if id not in catalog.pools:
            raise ApiError(404, "no_such_pool", f"this gateway knows of no pool {id}")
        if id not in catalog.open:
            return self._describe(id, is_settled=id not in catalog.live)
        try:
            behind = await self._gateways_behind(catalog, catalog.pools[id].lineage)
            detail = f"it has yet to reach {', '.join(behind)}, or a front there" if behind else None
        except EtcdError as error:
            detail = str(error)
        is_final = catalog.pools[id].phase is not Phase.SWITCHING
        info = self._describe(id, is_settled=detail is None and catalog == self._catalog and is_final)
        return replace(info, detail=catalog.pools[id].failure or detail or info.detail)

    async def _gateways_behind(self, catalog: Catalog, lineage: int) -> list[str]:
        behind = set[str]()
        for id in (id for id, pool in catalog.open.items() if pool.lineage == lineage):
            for coordinator in (await self._pool_controller.view(id)).gateways:
                gives_none = coordinator.is_unnamed and not coordinator.is_partly_named
                if coordinator.is_unnamed if id in catalog.current else not gives_none:
                    behind.add(coordinator.peer.name)
        return sorted(behind)

    def _describe(self, id: str, *, is_settled: bool) -> PoolInfo:
        catalog, workers = self._catalog, self._gossiper.roster.workers
        pool, step = catalog.pools[id], self._pool_controller.step_of(id)
        state = _state(catalog, id)
        detail = pool.failure or (step.what if step and state in ("starting", "retiring") else "")
        machines = sum(catalog.pool_of(machine) == id for machine in workers)
        info = PoolInfo(id, pool.names, state, is_settled, machines=machines, detail=detail or None)
        if replica := self._files.replicas.get(pool.spec):
            return replace(info, model=_title(replica, pool.names), stages=replica.spec.layout.stages)
        return info


def _under_way(name: str) -> ApiError:
    why = f"a change of {name} is under way; wait for it, or run `relay model cancel`"
    return ApiError(409, "conflict", f"nothing has changed: {why}")


def _state(catalog: Catalog, id: str) -> State:
    if catalog.pools[id].phase in (Phase.CANCELLED, Phase.ABANDONED):
        return "abandoned"
    if id in catalog.live:
        return "starting" if id in catalog.unconfirmed else "serving" if id in catalog.current else "retiring"
    return "closed"


def _about_downtime(replica: Replica, *, streams_follow: bool) -> str:
    streams = (
        "in which open streams pause," if streams_follow else "until the open streams have ended, and then"
    )
    size_bytes = sum(file.size_bytes for file in replica.spec.files.values())
    return (
        f"nothing has changed: with machines for only one ring, expect downtime {streams} "
        f"for about {RESTART_S + size_bytes / FETCHED_BYTES_PER_S:.0f} s, as the machines "
        f"restart and fetch {size_bytes / 1e9:.2f} GB at 1 Gbit/s. New requests wait for up to --stall-s"
    )


def _title(replica: Replica, names: Sequence[str]) -> str:
    """Its file's name. A folder from the Hub is named for its commit, so its first name goes before that."""
    name = PurePosixPath(replica.spec.model).name
    return f"{names[0]}@{name[:8]}" if names and COMMIT.fullmatch(name) else name
