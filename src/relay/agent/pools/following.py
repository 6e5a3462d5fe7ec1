"""Keeps this machine's files those of its pools, and gives its coordinator and its front their node config.

A fetch may take hours, so it holds up nothing else, and is given up as soon as its spec is no longer wanted.
A pool is in the node config only once its files are here.
"""

import asyncio
import math
import time
from contextlib import closing, suppress

from relay.agent.host.state_folder import StateFolder
from relay.agent.host.status_printer import StatusPrinter
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catalog import give_same_tokens
from relay.cluster.joining.client import ControlServers, NoAnswerError, RefusedError
from relay.cluster.joining.messages import ClusterSpec, ClusterUpdate, Duties, PoolDuty
from relay.cluster.joining.replica import Replica
from relay.control.node_config import NodeConfig, PoolConfig
from relay.errors import UserError
from relay.system.terminal import Terminal

EVERY_S, LINKS_EVERY_S = 0.25, 1.0
RETRY_S = 5.0  # After something could not be done.
# A gateway that is behind may be answering for a moment. After this long, its older duties are the cluster's.
PATIENCE_S = 10.0
# With no update for so long, a command may have ended without waiting for this machine.
MISSED_AFTER_S = 3.0


class Follower:
    def __init__(
        self, folder: StateFolder, model_files: ModelFiles, terminal: Terminal, printer: StatusPrinter
    ) -> None:
        self._folder, self._files, self._terminal, self._printer = folder, model_files, terminal, printer
        self.own_coordinator: str | None = None  # Where this machine's front finds it.
        self.workers_spec = ""  # That of the worker which is running, and may be leaving.
        self.node_config, self.has_configured = NodeConfig(), asyncio.Event()
        self._duties = Duties()
        self._behind_since_s = math.inf  # Since when every update has been older than our duties.
        self._as_of_s, self._was_away = 0.0, False
        self._doubted: set[str] = set()
        self._failed: set[str] = set()
        self._tidied: object = None  # What was wanted, and what awaited, when the rest was last deleted.

    @property
    def assignment(self) -> tuple[str, Replica] | None:
        """The pool that the worker should be in, once its files are here."""
        own = next((each for each in self._duties.pools if each.id == self._duties.own_pool), None)
        replica = self._files.replicas.get(own.spec) if own else None
        return (own.id, replica) if own and replica else None

    @property
    def streams_follow(self) -> bool:
        return self._duties.streams_follow

    @property
    def has_every_model(self) -> bool:
        """Or all that it can get. Until then its front would say that there is no such model."""
        lacking = {each.spec for each in self._duties.pools if each.names} - self._files.replicas.keys()
        return not any(
            id in self._duties.sources or self._folder.record_of(id).exists() for id in lacking - self._failed
        )

    def on_update(self, update: ClusterUpdate, as_of_s: float) -> None:
        """`as_of_s` is a time at which the cluster had confirmed nothing that this update lacks."""
        now_s = time.monotonic()
        self._behind_since_s = min(self._behind_since_s, now_s)
        if not update.duties.is_older_than(self._duties) or now_s - self._behind_since_s >= PATIENCE_S:
            self._duties, self._behind_since_s = update.duties, math.inf
            self._was_away |= as_of_s - self._as_of_s > MISSED_AFTER_S
            self._as_of_s = as_of_s

    async def until_told_of(self, version: int) -> None:
        while self._duties.version < version:  # noqa: ASYNC110
            await asyncio.sleep(EVERY_S)

    def on_failure(self) -> None:
        """A node has given up, perhaps because a file has been deleted or damaged."""
        self._doubted |= self._files.replicas.keys()

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine."""
        keepers: dict[str, asyncio.Task[None]] = {}
        with closing(ControlServers(self._folder.worker)) as control_servers:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._keep_links())
                while True:
                    wanted = {each.spec for each in self._duties.pools} | ({self._duties.next_spec} - {""})
                    for id in keepers.keys() - wanted:
                        keepers.pop(id).cancel()
                        self._failed.discard(id)
                    for id in wanted - keepers.keys():
                        keepers[id] = group.create_task(self._keep(id, control_servers))
                    with suppress(OSError):
                        self._give_node_config()
                        self._delete_unwanted(wanted)
                        await self._files.look_for_new_drafters()
                    await asyncio.sleep(EVERY_S)

    async def _keep_links(self) -> None:
        while True:
            with suppress(OSError):
                await asyncio.to_thread(self._files.look_after_links)
            await asyncio.sleep(LINKS_EVERY_S)

    async def _keep(self, id: str, control_servers: ControlServers) -> None:
        while True:
            try:
                with suppress(NoAnswerError):
                    if spec := await self._spec_to_adopt(id, control_servers):
                        await self._adopt(spec)
            except RefusedError:
                raise
            except (UserError, OSError) as error:
                self._terminal.say(f"This machine goes on as it was, and will try again: {error}")
                await self._fall_back(id)
                self._failed.add(id)
                await asyncio.sleep(RETRY_S)
            await asyncio.sleep(EVERY_S)

    async def _spec_to_adopt(self, id: str, control_servers: ControlServers) -> ClusterSpec | None:
        """A later revision of a spec has another drafter."""
        held, source = self._files.replicas.get(id), self._duties.sources.get(id)
        last = held or self._folder.replica_of(id)
        if source and (last is None or last.spec.stamp < source.stamp):
            return await asyncio.to_thread(control_servers.ask, source.address, f"spec?id={id}", ClusterSpec)
        return last.spec if last and (held is None or id in self._doubted) else None

    async def _adopt(self, spec: ClusterSpec) -> None:
        """It gives way to a later revision, since no gateway need have the drafter of this one."""
        has_source = spec.id in self._duties.sources
        with self._printer.aside():
            task = asyncio.create_task(self._files.adopt(spec, self._terminal, has_source=has_source))
            try:
                while not task.done() and not self._is_outdated(spec):
                    await asyncio.wait([task], timeout=EVERY_S)
            finally:
                task.cancel()
                await asyncio.wait([task])
        if not task.cancelled():
            task.result()
            self._doubted.discard(spec.id)

    def _is_outdated(self, spec: ClusterSpec) -> bool:
        return (source := self._duties.sources.get(spec.id)) is not None and source.stamp > spec.stamp

    async def _fall_back(self, id: str) -> None:
        """A new drafter decides no token, so it can wait until there is room for it."""
        if id not in self._files.replicas and (last := self._folder.replica_of(id)):
            with suppress(UserError, OSError), self._printer.aside():
                await self._files.adopt(last.spec, self._terminal, has_source=id in self._duties.sources)

    def _delete_unwanted(self, wanted: set[str]) -> None:
        self._files.unannounced -= wanted
        kept = wanted | set(filter(None, [self.workers_spec]))
        state = kept, kept - self._files.replicas.keys()
        is_sure = self._duties.is_synced and not self._duties.may_go_back
        if is_sure and wanted and state != self._tidied and self._files.keep_only(kept):
            self._tidied = state

    def _give_node_config(self) -> None:
        held = [each for each in self._duties.pools if self._spec_for(each)]
        # Until the files of a pool that has taken over a name are here, the last pool keeps that name, and
        # the command waits for us. If it may not have, or they cannot be had, the name has no pool meanwhile.
        coming = (each for each in self._duties.pools if each not in held and each.spec not in self._failed)
        awaited = {name for each in coming for name in each.names}
        last, self._was_away = () if self._was_away else self.node_config.pools, False
        kept_names = {each.id: each.names for each in last if awaited.intersection(each.names)}
        pools = tuple(self._config_of(each, each.names or kept_names.get(each.id, ())) for each in held)
        if pools:
            names = dict.fromkeys(name for each in self._duties.pools for name in each.names)
            fetched = self._duties.next_spec if self._duties.next_spec in self._files.replicas else ""
            self.node_config = NodeConfig(self._duties.settings, pools, tuple(names), fetched)
            self._folder.node_config.write(self.node_config)
            self.has_configured.set()
            self._folder.node_config.date(self._as_of_s)

    def _spec_for(self, duty: PoolDuty) -> str | None:
        """Its own, once that is here. A front with no room for it can use any that gives the same tokens."""
        if duty.spec in self._files.replicas:
            return duty.spec
        alike = (id for id in self._files.replicas if give_same_tokens(id, duty.spec))
        may_use_another = duty.spec in self._failed and duty.coordinators and not self.own_coordinator
        return next(alike, None) if may_use_another else None

    def _config_of(self, duty: PoolDuty, names: tuple[str, ...]) -> PoolConfig:
        own_coordinator = [self.own_coordinator] if self.own_coordinator and duty.is_held else []
        return PoolConfig(
            duty.id,
            str(self._folder.record_of(self._spec_for(duty) or duty.spec)),
            () if duty.refusal else names,
            coordinators=(*own_coordinator, *duty.coordinators),
            machines=duty.machines,
            is_held=duty.is_held,
            departed=duty.departed,
            refusals=dict.fromkeys(duty.names if duty.refusal else (), duty.refusal),
        )
