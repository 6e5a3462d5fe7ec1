"""Fetches, for a coordinator, the status of a pool that other gateways hold.

It goes by the agents, which trust each other, since an operator's own key is good only at one coordinator.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import httpx
from aiohttp import web

from relay.agent.join.handler import NotYetError
from relay.agent.roster.gossip import Gossiper
from relay.cluster.cell_gateways import gateways_of
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.gateway.own_key import OwnKey
from relay.transport.http_client import AsyncClient

TIMEOUT_S = 2.0


class PoolStatus:
    def __init__(self, own_url: str, gossiper: Gossiper, control_servers: ControlServers) -> None:
        self._own_url, self._gossiper, self._control_servers = own_url, gossiper, control_servers

    def routes(self, check_caller: Callable[[web.Request], object]) -> list[web.RouteDef]:
        async def answer(request: web.Request) -> web.Response:
            check_caller(request)
            if (pool := request.query.get("pool", "")) not in self._gossiper.roster.catalog.live:
                raise NotYetError("that pool has ended")
            ask = self._ask_own_front if "here" in request.query else self._ask_its_gateways
            return web.Response(body=await ask(pool), content_type="application/json")

        return [web.get("/status", answer)]

    async def _ask_its_gateways(self, pool: str) -> bytes:
        holders = gateways_of(self._gossiper.roster, pool)
        for address, theirs in self._gossiper.answering.items():
            if theirs.standing.name in holders:
                with suppress(NoAnswerError):
                    path = f"status?pool={pool}&here"
                    return await asyncio.to_thread(self._control_servers.send, address, path)
        raise NotYetError("none of its gateways answers")

    async def _ask_own_front(self, pool: str) -> bytes:
        auth = OwnKey(self._own_url)
        async with AsyncClient(auth=auth, verify=False, timeout=TIMEOUT_S, trust_env=False) as http:
            try:
                return (
                    (await http.get(f"{self._own_url}/status?pool={pool}&here=1")).raise_for_status().content
                )
            except httpx.HTTPError as error:
                raise NotYetError(f"this gateway cannot describe that pool ({error})") from None
