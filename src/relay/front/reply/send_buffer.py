"""The bytes of one reply on their way to its client, counted against its tenant's share of memory.

Tokens are turned into bytes as they arrive, however slowly the client reads. So a slow reader holds up
nobody, its cost is known exactly, and everything that was buffered leaves ahead of any error.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Mapping

from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares

ALL_REPLIES_BYTES = 192 * 2**20  # For all buffered replies. A tenant alone may have half.
WRITE_BYTES = 64 * 2**10  # The size of one write. A reply that buffers less than this is never refused.

Write = Callable[[bytes], bool]  # It takes nothing if the part would have to wait.


class SendBuffer:
    def __init__(
        self,
        send: Send,
        shares: TenantShares,
        tenant: str,
        short_cut: Callable[[], Write | None] | None = None,
    ) -> None:
        self._send, self._shares, self.tenant = send, shares, tenant
        self._short_cut = short_cut
        self._write_at_once: Write | None = None  # Only while `deliver` has sent all that was put.
        self._parts: deque[bytes] = deque()
        self._held_bytes = 0
        self.put_bytes = self.taken_bytes = 0  # Offsets in the body. What was taken cannot be called back.
        self.put_s = 0.0  # When it was last given a part.
        self._head: dict[str, object] = {}
        self._is_closed = False
        self._news = asyncio.Event()

    def check_share(self) -> None:
        if self._held_bytes > WRITE_BYTES and self._shares.is_over_share(self.tenant, ALL_REPLIES_BYTES):
            advice = "Stream them and read as they come, or ask for fewer choices or log-probabilities."
            raise ApiError(413, "reply_too_large", f"Your unsent replies have grown too large. {advice}")

    def hold(self, size_bytes: int) -> None:
        """Count bytes that are kept elsewhere for this reply."""
        self._held_bytes += size_bytes
        self._shares.add(self.tenant, size_bytes)

    def release(self) -> None:
        self._parts.clear()
        self.hold(-self._held_bytes)

    def open(self, status: int, headers: Mapping[str, str]) -> None:
        """Only the first call counts."""
        raw = [(name.encode(), value.encode()) for name, value in headers.items()]
        self._head = self._head or {"type": "http.response.start", "status": status, "headers": raw}
        self._news.set()

    def put(self, part: bytes) -> None:
        self._parts += (part[start : start + WRITE_BYTES] for start in range(0, len(part), WRITE_BYTES))
        self.put_bytes, self.put_s = self.put_bytes + len(part), time.monotonic()
        self._write_at_once = None
        self.hold(len(part))
        self._news.set()

    def put_if_clear(self, part: bytes) -> bool:
        """For a part that is not the last. It goes straight out, or is not taken."""
        if self._write_at_once and self._write_at_once(part):
            self.put_bytes = self.taken_bytes = self.put_bytes + len(part)
            self.put_s = time.monotonic()
            return True
        return False

    def truncate(self, size_bytes: int) -> None:
        """Go back to when `put_bytes` was this, for another ending."""
        assert self.taken_bytes <= size_bytes, (self.taken_bytes, size_bytes)
        while self.put_bytes > size_bytes:
            self.put_bytes -= (dropped := len(self._parts.pop()))
            self.hold(-dropped)
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        self._news.set()

    async def deliver(self) -> None:
        """Returns once all has been sent. Call it once."""
        send = self._send
        del self._send  # It leads back to this buffer, and a cycle would keep the whole request in memory.
        while not self._head:
            await self._next_news()
        await send(self._head)
        has_more, write = True, self._short_cut() if self._short_cut else None
        while has_more:
            while not (self._parts or self._is_closed):
                self._write_at_once = write
                await self._next_news()
            self._write_at_once = None
            body = self._take()
            # The last bytes must end the response, since a client may send its next request at once.
            has_more = bool(self._parts) or not self._is_closed
            await send({"type": "http.response.body", "body": body, "more_body": has_more})
            self.hold(-len(body))
            if self._parts:
                await asyncio.sleep(0)  # Sending does not pause while the socket has room.

    async def _next_news(self) -> None:
        await self._news.wait()
        self._news.clear()

    def _take(self) -> bytes:
        body = bytearray()
        while self._parts and len(body) < WRITE_BYTES:
            body += self._parts.popleft()
        self.taken_bytes += len(body)
        return bytes(body)


class DirectResponse(Response):
    """Sends a `DirectReply`. It can be megabytes of JSON, so it too is counted until it is read."""

    def __init__(self, json: bytes, shares: TenantShares, tenant: str) -> None:
        super().__init__(json, media_type="application/json")
        self._shares, self._tenant = shares, tenant

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        buffer = SendBuffer(send, self._shares, self._tenant)
        try:
            buffer.put(bytes(self.body))
            self.body = b""
            buffer.check_share()
            buffer.open(200, self.headers)
            buffer.close()
            await buffer.deliver()
        finally:
            buffer.release()
