"""A front's memory does not grow with the requests that it has served."""

import asyncio
import gc
import json
import socket
import weakref
from collections.abc import Iterator
from unittest.mock import Mock

import pytest
import uvicorn
from starlette.responses import Response
from uvicorn.server import ServerState

from relay.front.http.connections import BoundedConnection
from relay.front.reply.receipts import Receipt
from relay.gateway import event_loop
from tests.gateway.billing import PATH, model
from tests.gateway.scripted import ScriptedGateway

pytestmark = pytest.mark.untimed


@pytest.fixture(autouse=True)
def no_automatic_collection() -> Iterator[None]:
    gc.disable()
    yield
    gc.enable()


def receipts() -> int:
    return sum(type(each) is Receipt for each in gc.get_objects())


@pytest.mark.parametrize("stream", [False, True])
def test_a_request_is_freed_as_it_ends(stream):
    gateway, before = ScriptedGateway(model()), receipts()
    gateway.says("a few words")

    assert gateway.http.post(PATH, content=json.dumps({"prompt": "x", "stream": stream})).is_success

    assert receipts() <= before


def test_a_connection_that_is_reset_after_its_reply_is_held_by_no_timer():
    async def is_freed() -> bool:
        config = uvicorn.Config(Response(), log_config=None, timeout_keep_alive=600)
        connection = BoundedConnection(config, state := ServerState(), {})
        connection.connection_made(Mock(is_closing=lambda: False, get_extra_info={"socket": ours}.get))
        connection.data_received(b"GET / HTTP/1.1\r\nhost: a\r\n\r\n")
        await asyncio.gather(*state.tasks)

        connection.connection_lost(ConnectionResetError())

        held = weakref.ref(connection)
        del connection
        await asyncio.sleep(0)
        gc.collect()
        return held() is None

    ours, theirs = socket.socketpair()
    with ours, theirs:
        assert asyncio.run(is_freed())


def test_cycles_are_collected_however_few_objects_they_have(monkeypatch):
    monkeypatch.setattr(event_loop, "FULL_COLLECTION_EVERY_S", 0)

    async def leave_a_cycle() -> None:
        is_freed, cycle = asyncio.Event(), asyncio.Event()
        cycle.itself = cycle
        weakref.finalize(cycle, is_freed.set)
        del cycle
        collecting = asyncio.create_task(event_loop.collect_garbage())
        await asyncio.wait_for(is_freed.wait(), 600)
        collecting.cancel()

    asyncio.run(leave_a_cycle())
