"""`relay config`, as a control server does it. A command changes all the settings that it names, or none."""

import asyncio
from collections.abc import Mapping
from dataclasses import asdict
from typing import Any

from relay.agent.admin.commands import Commands, saving
from relay.agent.admin.models import Models
from relay.agent.pools import following
from relay.agent.roster.gossip import Gossiper
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catalog import Catalog
from relay.cluster.roster import Roster
from relay.cluster.settings import MOST, choice_of
from relay.control.changes.config import (
    OF_CLUSTER,
    OF_POOL,
    ConfigChange,
    SetConfig,
    Setting,
    dashed,
    read_settings,
)
from relay.errors import UserError
from relay.system.disk import LOOK_EVERY_S

# For agents to write their node config, and nodes to read it.
TAKING_UP_S = following.EVERY_S + 3 * LOOK_EVERY_S


class Config:
    def __init__(
        self,
        gossiper: Gossiper,
        models: Models,
        files: ModelFiles,
        commands: Commands,
    ) -> None:
        self._gossiper, self._models, self._files, self._commands = gossiper, models, files, commands

    @property
    def _catalog(self) -> Catalog:
        return self._gossiper.roster.catalog

    def every_setting(self) -> list[Setting]:
        found = _shown(asdict(self._catalog.settings.options))
        for pool in dict.fromkeys(self._catalog.current.values()):
            if recipe := self._files.recipe_of(pool.spec, self._catalog):
                found += _shown({name: recipe.flags[name] for name in OF_POOL}, pool.names[0])
        return found

    async def change(self, asked: SetConfig) -> ConfigChange:
        values, model, pool = read_settings(asked.settings), None, None
        live = {name: min(values.pop(name), MOST) for name in OF_CLUSTER if name in values}
        if live and asked.model:
            raise UserError(f"{dashed(min(live))} is the whole cluster's, so set it without --model")
        if values:
            model = asked.model or self._only_model(min(values))
            pool = await self._models.change_options(model, values, live, allow_downtime=asked.allow_downtime)
        else:
            change = Roster(catalog=Catalog(settings=choice_of(live, self._models.next_stamp())))
            with saving():
                self._gossiper.record(change)
            await self._commands.confirm(change)
        outcome = await self._models.outcome(pool, wait=asked.wait) if pool else None
        if live:
            await asyncio.sleep(TAKING_UP_S)
        return ConfigChange(_shown(live) + _shown(values, model), outcome)

    def _only_model(self, setting: str) -> str:
        names = [*dict.fromkeys(pool.names[0] for pool in self._catalog.current.values())]
        if len(names) != 1:
            raise UserError(f"each model has its own {dashed(setting)}, so give --model: {', '.join(names)}")
        return names[0]


def _shown(values: Mapping[str, Any], model: str | None = None) -> list[Setting]:
    return [
        Setting(dashed(name), ",".join(value) if isinstance(value, tuple) else value, model)
        for name, value in values.items()
    ]
