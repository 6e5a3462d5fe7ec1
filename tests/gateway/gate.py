"""A front's gate, before a coordinator that answers at once."""

import asyncio
from collections.abc import Sequence
from unittest.mock import Mock

from starlette.responses import Response
from starlette.types import Message

from relay.front.http.key_gate import KeyGate
from relay.gateway.errors import ApiError
from relay.gateway.own_key import CHALLENGE_HEADER
from relay.gateway.protocol.messages import NOBODY, Keys

KEY, FLOOD = "sk-5d1c7e90ab34f268", 1000


class Gate:
    def __init__(self) -> None:
        self.valid, self.judged, self.replies = {KEY}, list[Keys](), list[Message]()
        coordinators = Mock(tenant_of=self._judge, **{"front.home.key": "operator's"})
        self._gate = KeyGate(Response(), coordinators, Mock())

    async def _judge(self, keys: Keys, path: str) -> str:
        self.judged.append(keys)
        if self.valid.intersection(keys):
            return "acme"
        if path == "/health":
            return NOBODY
        raise ApiError(401, "invalid_api_key", "")

    async def ask(
        self, key: str, host: str = "proxy", path: str = "/v1/models", challenge: str = "", **more: object
    ) -> None:
        async def send(message: Message) -> None:
            self.replies += [message] * ("status" in message)

        header = (
            (CHALLENGE_HEADER.encode(), challenge.encode()) if challenge else (b"x-api-key", key.encode())
        )
        scope = {"type": "http", "path": path, "client": (host, 1), "server": ("::1", 1), "headers": [header]}
        await self._gate(scope | more, asyncio.Queue().get, send)

    def ask_at_once(self, requests: Sequence[tuple[str, ...]]) -> None:
        async def ask_all() -> None:
            await asyncio.gather(*(self.ask(*each) for each in requests))

        self.judged, self.replies = [], []
        asyncio.run(ask_all())
