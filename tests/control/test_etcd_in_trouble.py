"""However etcd fares, the nodes make few calls and few new connections. Otherwise they keep it down."""

import asyncio
import ssl
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from relay.agent.etcd.connection import EtcdConnection
from relay.control.etcd.bodies import EtcdError
from relay.control.etcd.client import DOWN_AFTER_S, ENDPOINTS_AT_ONCE, Etcd
from relay.control.etcd.endpoint import Endpoint

pytestmark = pytest.mark.anyio

GIVE_UP_S = 60


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


class Gateways:
    """Each takes any call for a renewal, once `may_answer` is set."""

    def __init__(self) -> None:
        self.urls: list[str] = []
        self.refusing: set[str] = set()
        self.called, self.paths, self.connections = set[str](), Counter[str](), set[object]()
        self.has_a_call, self.may_answer = asyncio.Event(), asyncio.Event()
        self.may_answer.set()
        self.etcd = Etcd(self.urls, partial(Endpoint, ssl_context=ssl.create_default_context(), proxy=None))

    async def answer(self, request: web.BaseRequest) -> web.Response:
        self.called.add(url := f"http://{request.host}")
        self.paths[request.path] += 1
        self.connections.add(request.transport)
        self.has_a_call.set()
        await self.may_answer.wait()
        if url in self.refusing:
            return web.Response(status=503, text="no leader")
        return web.json_response({"header": {}, "result": {"ID": 1, "TTL": 5}})


@asynccontextmanager
async def running(count: int, refusing: int = 0) -> AsyncIterator[Gateways]:
    gateways = Gateways()
    async with asyncio.timeout(GIVE_UP_S), AsyncExitStack() as stack:
        for _ in range(count):
            server = await stack.enter_async_context(RawTestServer(gateways.answer))
            gateways.urls.append(str(server.make_url("")))
        gateways.refusing = set(gateways.urls[:refusing])
        stack.push_async_callback(gateways.etcd.close)
        yield gateways


async def test_a_node_stays_with_its_gateways_while_etcd_elects_a_leader():
    async with running(14, refusing=14) as gateways:
        began_s = (loop := asyncio.get_running_loop()).time()
        for _ in range(5):
            with pytest.raises(EtcdError):
                await gateways.etcd.renew(1)

        assert len(gateways.called) <= ENDPOINTS_AT_ONCE + (loop.time() - began_s) // DOWN_AFTER_S


@pytest.mark.long
async def test_a_node_finds_the_gateway_that_works_when_its_own_go_on_refusing():
    async with running(14, refusing=ENDPOINTS_AT_ONCE) as gateways:
        while True:
            with suppress(EtcdError):
                assert await gateways.etcd.renew(1)
                break
            await asyncio.sleep(0.1)

        assert gateways.called == set(gateways.urls[: ENDPOINTS_AT_ONCE + 1])


@pytest.mark.long
async def test_an_etcd_that_is_down_gets_only_renewals_until_it_answers_one():
    async with running(3, refusing=3) as gateways:
        etcd = gateways.etcd
        for pause_s in (DOWN_AFTER_S + 0.1, 0):
            with pytest.raises(EtcdError):
                await etcd.renew(1)
            await asyncio.sleep(pause_s)

        for call in (partial(etcd.read, b"k"), partial(etcd.transact, [], [], b"k", urgent=True)):
            with pytest.raises(EtcdError, match="no leader"):
                await call()
        assert gateways.paths.keys() == {"/v3/lease/keepalive"}

        gateways.refusing.clear()
        assert await etcd.renew(1) and not (await etcd.read(b"k")).entries


@pytest.mark.parametrize("caller", ["node", "control_server"])
async def test_a_call_that_is_given_up_leaves_its_connection_for_the_next(caller, monkeypatch):
    monkeypatch.setattr("relay.control.etcd.endpoint.MOST_CALLS", 1)
    async with running(1) as gateways:
        context = ssl.create_default_context()
        if caller == "node":
            client = Endpoint(gateways.urls[0], context, None)
            call = partial(client.call, "kv/range", {}, dict)
        else:
            client = EtcdConnection(gateways.urls, context, b"", 1)
            call = partial(client.call, "kv/range", b"{}")
        gateways.may_answer.clear()
        first = asyncio.create_task(call())
        await gateways.has_a_call.wait()
        first.cancel()
        await asyncio.wait([first])

        gateways.may_answer.set()
        await call()
        await client.close()

        assert len(gateways.connections) == 1
