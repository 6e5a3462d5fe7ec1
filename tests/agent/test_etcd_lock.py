"""The next holder of the lock knows what the last decided, whatever became of that one."""

import asyncio
import shutil
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple
from unittest.mock import Mock

import pytest

from experiments.own_etcd import running_etcd
from relay.agent.admin.commands import Commands
from relay.agent.etcd.connection import EtcdConnection
from relay.agent.host.state_folder import StateFolder
from relay.agent.join import enrolment
from relay.agent.roster.gossip import Gossiper
from relay.cluster.catching_up import CatchUp
from relay.cluster.roster import Roster
from relay.gateway.errors import ApiError
from relay.transport.tls import Credentials

pytestmark = pytest.mark.long

REMOVAL = Roster(removed=frozenset({"a-worker"}))


class Agent(NamedTuple):
    """It reaches etcd and no control server, so nothing that it decides is ever confirmed."""

    commands: Commands
    gossiper: Gossiper


Story = Callable[[Agent, Agent], Awaitable[None]]


def agent(folder: StateFolder, name: str, etcd: EtcdConnection) -> Agent:
    gossiper = Gossiper(folder, name, CatchUp(name, is_new=True, needs_company=False), Mock(), Mock(), Mock())
    gossiper.merge(gossiper.roster.announcement(name, "here:1", "https://here:2", 1))
    return Agent(Commands(folder, gossiper, Mock(connection=lambda: etcd)), gossiper)


def tell(story: Story, path: Path, credentials: Credentials) -> None:
    name = enrolment.found_cluster(one := StateFolder(path / "one"), "here").name
    other = StateFolder(shutil.copytree(one.path, path / "other"))

    async def run(urls: list[str]) -> None:
        etcd = EtcdConnection(urls, credentials.client_context())
        try:
            await story(agent(one, name, etcd), agent(other, name, etcd))
        finally:
            await etcd.close()

    with running_etcd(path, credentials) as etcd:
        asyncio.run(run(list(etcd.endpoints)))


def test_what_was_decided_and_not_confirmed_binds_the_next_holder(
    tmp_path: Path, credentials: Credentials
) -> None:
    async def story(first: Agent, second: Agent) -> None:
        async with first.commands.exclusively():
            with pytest.raises(ApiError, match="no gateway answers"):
                await first.commands.confirm(REMOVAL)

        async with second.commands.exclusively():
            assert second.gossiper.roster.removed == REMOVAL.removed

    tell(story, tmp_path, credentials)


def test_a_holder_that_outlasts_its_lease_decides_nothing(tmp_path: Path, credentials: Credentials) -> None:
    async def story(first: Agent, second: Agent) -> None:
        async with first.commands.exclusively() as turn:
            await turn.etcd.ask("lease/revoke", ID=turn.lease)
            with pytest.raises(ApiError, match="lost its turn"):
                await first.commands.confirm(REMOVAL)

        async with second.commands.exclusively():
            assert not second.gossiper.roster.removed and not first.gossiper.roster.removed

    tell(story, tmp_path, credentials)
