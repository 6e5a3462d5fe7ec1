"""What only a coordinator can answer: health, status, the rings' metrics, and requests for its agent."""

import asyncio
from collections.abc import Callable
from urllib.parse import parse_qsl, quote

import httpx
import msgspec
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, generate_latest

from relay.cluster.keys.keyring import OPERATOR
from relay.coordinator.keys.access import AgentsWord
from relay.coordinator.rings import Rings
from relay.gateway.errors import ApiError, not_serving
from relay.gateway.interface import ADMIN_PREFIX, Problem
from relay.gateway.protocol.messages import Answer, Ask
from relay.gateway.status import Status

ADMIN_TIMEOUT = httpx.Timeout(900.0, connect=5.0)  # A route answers only once its change is confirmed.
JSON = "application/json"


class CoordinatorRoutes:
    def __init__(
        self,
        rings: Rings,
        word: AgentsWord,
        most_context: int,
        status: Callable[[str], Status | None],
        registry: CollectorRegistry,
    ) -> None:
        self._rings, self._word, self._most_context = rings, word, most_context
        self._status, self._registry = status, registry
        self._turn = asyncio.Lock()

    async def answer(self, ask: Ask, tenant: str | None) -> Answer:
        """For a caller whose key opens the path. Raises ApiError."""
        if ask.path == "/health":
            if problem := self._rings.problem:
                raise not_serving(problem, to_operator=tenant in (None, OPERATOR))  # With no keys, all are.
            return _json(ask, {"status": "ok", "max_model_len": self._context})
        if ask.path.startswith(ADMIN_PREFIX) and {".", ".."}.isdisjoint(ask.path.split("/")):
            return await self._ask_agent(ask)  # Dots would lead to its other routes.
        async with self._turn:  # Each takes milliseconds, so only one runs in a pass of the event loop.
            await asyncio.sleep(0)
        if ask.path == "/status":
            return await self._describe(ask)
        if ask.path == "/metrics":
            return Answer(ask.ticket, 200, CONTENT_TYPE_PLAIN_0_0_4, generate_latest(self._registry))
        raise ApiError(404, "not_found", f"Not Found: {ask.method} {ask.path}")

    @property
    def _context(self) -> int:
        return min(self._most_context, max(self._rings.cache_slots, default=self._most_context))

    async def _describe(self, ask: Ask) -> Answer:
        """One pool, or else all of ours. With `here`, another gateway has already passed the question on."""
        query = dict(parse_qsl(ask.query))
        if status := self._status(query.get("pool", "")):
            return _json(ask, status)
        if query.keys() == {"pool"}:
            return await self._ask_agent(ask)
        raise not_serving(Problem("this gateway is between two models"), to_operator=False)

    async def _ask_agent(self, ask: Ask) -> Answer:
        try:
            reply = await self._word.http.request(
                ask.method, quote(ask.path), content=ask.body, params=ask.query, timeout=ADMIN_TIMEOUT
            )
        except (httpx.HTTPError, httpx.InvalidURL, OSError):
            raise ApiError(
                503, "not_confirmed", "This gateway's agent does not answer. Try another."
            ) from None
        return Answer(ask.ticket, reply.status_code, reply.headers.get("Content-Type", JSON), reply.content)


def _json(ask: Ask, value: object) -> Answer:
    return Answer(ask.ticket, 200, JSON, msgspec.json.encode(value))
