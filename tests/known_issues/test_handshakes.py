"""However etcd fares, the nodes make few new connections. Otherwise their handshakes keep it down."""

import asyncio
import ssl
from contextlib import AsyncExitStack
from functools import partial

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from relay.control.etcd.bodies import EtcdError
from relay.control.etcd.client import ENDPOINTS_AT_ONCE, Etcd
from relay.control.etcd.endpoint import Endpoint
from tests.known_issues.marks import known_issue


def etcd_at(*servers: RawTestServer) -> Etcd:
    connect = partial(Endpoint, ssl_context=ssl.create_default_context(), proxy=None)
    return Etcd([str(each.make_url("/")) for each in servers], connect)


@known_issue("H329")
def test_a_node_stays_with_its_gateways_while_etcd_elects_a_leader():
    called = set()

    async def refuse(request: web.BaseRequest) -> web.Response:
        called.add(request.host)
        return web.Response(status=503, text="no leader")

    async def story() -> None:
        async with AsyncExitStack() as stack:
            etcd = etcd_at(*[await stack.enter_async_context(RawTestServer(refuse)) for _ in range(14)])
            for _ in range(5):
                with pytest.raises(EtcdError):
                    await etcd.renew(1)
            await etcd.close()

    asyncio.run(story())
    assert len(called) == ENDPOINTS_AT_ONCE
