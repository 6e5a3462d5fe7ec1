"""A registrar's connections to etcd: to its own machine's member, or to the operator's own etcd."""

import ssl
from collections.abc import Sequence
from typing import Any

import aiohttp
import msgspec

from relay.control.etcd.bodies import EtcdError

CALL_TIMEOUT_S = 3.0
CONNECT_TIMEOUT_S = 1.0


class EtcdConnection:
    def __init__(self, urls: Sequence[str], context: ssl.SSLContext) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, limit=0),  # Each node's watch holds a connection.
            headers={"Grpc-Metadata-hasleader": "true"},  # Without a leader, refuse rather than wait.
        )

    async def open(self, path: str, body: bytes, timeout_s: float | None) -> aiohttp.ClientResponse:
        """Raises EtcdError. The next call then goes to the next URL."""
        if self._session.closed:
            raise EtcdError("the cluster has moved to another etcd")
        url, timeout = self._urls[0], aiohttp.ClientTimeout(timeout_s, sock_connect=CONNECT_TIMEOUT_S)
        try:
            return await self._session.post(f"{url}/v3/{path}", data=body, timeout=timeout)
        except (aiohttp.ClientError, OSError) as error:
            self._urls.sort(key=lambda each: each == url)
            raise EtcdError(f"etcd does not answer ({str(error) or type(error).__name__})") from None

    async def call(self, path: str, body: bytes) -> bytes:
        """Raises EtcdError."""
        async with await self.open(path, body, CALL_TIMEOUT_S) as response:
            try:
                content = await response.read()
            except (aiohttp.ClientError, OSError) as error:
                raise EtcdError(f"etcd broke off ({type(error).__name__})") from None
        if not response.ok:
            raise EtcdError(content.decode(errors="replace"))
        return content

    async def ask(self, path: str, **request: object) -> Any:
        return msgspec.json.decode(await self.call(path, msgspec.json.encode(request)))

    async def has_quorum(self) -> bool:
        """A read is linearizable, so it succeeds only with a majority of the voters."""
        try:
            await self.ask("kv/range", key=b"relay")
        except EtcdError:
            return False
        return True

    async def close(self) -> None:
        await self._session.close()
