"""Whom a gateway may answer, as its agent tells it: which keys, or nobody while it is behind its cluster.

It comes from the agent's memory, by way of the registrar, and so does not depend on a disk.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import httpx
import msgspec
from starlette.types import ASGIApp, Receive, Scope, Send

from relay.control.joining.messages import ACCESS_HELD_S, Access
from relay.gateway.errors import NOT_SERVING, ApiError
from relay.placement.record import Reason
from relay.transport.tls import Credentials

RETRY_S = 0.1


class AgentsWord:
    def __init__(self, registrar: str, credentials: Credentials) -> None:
        self.access = Access({}, "the gateway is starting")
        self.has_opened = asyncio.Event()
        self._url, self._credentials = f"https://{registrar}/access", credentials

    def tenants(self) -> dict[str, str]:
        return self.access.tenants

    async def follow(self, on_longest_context: Callable[[int], None]) -> None:
        """For ever. While the agent does not answer, its last word holds."""
        context, version = self._credentials.registrar_context(), ""
        async with httpx.AsyncClient(verify=context, timeout=2 * ACCESS_HELD_S, trust_env=False) as http:
            while True:
                with suppress(httpx.HTTPError, OSError):
                    reply = await http.get(self._url, headers={"If-None-Match": version})
                    if reply.status_code == httpx.codes.OK:
                        self.access = msgspec.json.decode(reply.content, type=Access)
                        version = reply.headers["ETag"]
                        on_longest_context(self.access.longest_context)
                        if self.access.problem is None:
                            self.has_opened.set()
                await asyncio.sleep(RETRY_S)


class CatchUpGate:
    """Stands before every route."""

    def __init__(self, app: ASGIApp, word: AgentsWord) -> None:
        self._app, self._word = app, word

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] == "lifespan" or self._word.access.problem is None:
            await self._app(scope, receive, send)
            return
        # The reason names machines, and there is no telling yet who is an operator.
        message = f"{NOT_SERVING}this gateway is catching up with its cluster; its terminal says more"
        await ApiError(503, Reason.UNAVAILABLE.value, message).response()(scope, receive, send)
