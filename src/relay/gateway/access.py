"""Whom a gateway may answer, as its agent tells it: which keys, or nobody while it is behind its cluster.

It comes from the agent's memory, by way of the registrar, and so does not depend on a disk.
"""

import asyncio
from collections.abc import Callable, Set

import httpx
import msgspec
from msgspec.structs import replace
from starlette.types import ASGIApp, Receive, Scope, Send

from relay.control.joining.keyring import Keyring, Offer
from relay.control.joining.messages import ACCESS_HELD_S, Access, PastContexts
from relay.gateway.errors import NOT_SERVING, ApiError
from relay.placement.record import Reason
from relay.transport.http_client import AsyncClient
from relay.transport.tls import Credentials

RETRY_S = 0.1
CONTEXTS_TIMEOUT_S = 30.0


class AgentsWord:
    def __init__(self, registrar: str, credentials: Credentials) -> None:
        self.access, self.keys = Access("the gateway is starting"), Keyring()
        self.has_opened = asyncio.Event()
        self._recorded_contexts, self._asking = set[int](), asyncio.Lock()
        self.http = AsyncClient(
            base_url=f"https://{registrar}",
            verify=credentials.registrar_context(),
            timeout=2 * ACCESS_HELD_S,
            trust_env=False,
        )

    async def follow(self, on_longest_context: Callable[[int], None]) -> None:
        """For ever. While the agent does not answer, its last word holds."""
        async with self.http:
            while True:
                try:
                    reply = await self.http.post("/access", content=msgspec.json.encode(self.access))
                    self._take(msgspec.json.decode(reply.raise_for_status().content, type=Access))
                except (httpx.HTTPError, OSError):
                    await asyncio.sleep(RETRY_S)
                else:
                    on_longest_context(self.access.longest_context)

    async def record_context(self, context: int) -> None:
        if context not in self._recorded_contexts:
            await self._ask_about_contexts(context)

    async def past_contexts(self, full_context: int) -> Set[int]:
        past = msgspec.json.decode(await self._ask_about_contexts(None), type=PastContexts)
        return past.fitted | ({full_context} if past.longest >= full_context else set())

    async def _ask_about_contexts(self, new: int | None) -> bytes:
        """One at a time, so that clients cannot take all of the agent's connections."""
        try:
            async with asyncio.timeout(CONTEXTS_TIMEOUT_S), self._asking:
                if new in self._recorded_contexts:
                    return b""
                reply = await self.http.post("/contexts", json=new or 0, timeout=None)
                reply.raise_for_status()
                self._recorded_contexts |= {new} if new else set()
                return reply.content
        except (httpx.HTTPError, OSError):
            problem = (
                "too few gateways answer to agree on where truncate_prompt_tokens: -1 cuts. Give it a number"
            )
            advice = "." if new else ", or resume with the stream's system_fingerprint."
            raise ApiError(503, Reason.UNAVAILABLE.value, f"{NOT_SERVING}{problem}{advice}") from None

    def _take(self, access: Access) -> None:
        """Many keys come in several replies. A gateway that is closed opens only after the last."""
        theirs, held = access.keys, self.access.keys.hashes
        if theirs.shards:
            self.keys = self.keys.merge(theirs.shards)
        hashes = {
            name: hash
            for name, hash in theirs.hashes.items()
            if name in theirs.shards or held.get(name) == hash
        }
        problem = access.problem if hashes == theirs.hashes else access.problem or self.access.problem
        self.access = replace(access, problem=problem, keys=Offer(hashes))
        if problem is None:
            self.has_opened.set()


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
