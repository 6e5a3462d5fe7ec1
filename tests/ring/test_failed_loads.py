"""Layers that cannot be fetched end a stage's process, but not a spare's, which may have others."""

import asyncio
import math
from unittest.mock import Mock

import pytest

from relay.errors import UserError
from relay.worker.assignment import Shard
from relay.worker.engine import Engine


class LoadedError(Exception):
    """Ends the engine."""


@pytest.mark.parametrize(("assignment", "ending"), [(None, LoadedError), (Mock(), UserError)])
def test_only_a_spare_lives_to_load_once_there_is_room(monkeypatch, assignment, ending):
    async def run() -> None:
        engine = Engine(runner, Mock(), Mock())
        engine.assign(assignment, Shard(range(2), 1))
        await engine.run()

    monkeypatch.setattr("relay.worker.engine.PRELOAD_AGAIN_S", 0, raising=False)
    runner = Mock(wake_s=math.inf, is_mid_step=False)
    runner.advance.return_value = [], 0
    runner.prepare.side_effect = [UserError("no room"), UserError("no room"), LoadedError]

    with pytest.raises(ending):
        asyncio.run(run())
