"""The bytes of one reply on their way to its client, counted against its tenant's share of memory.

Tokens are turned into bytes as they arrive, however slowly the client reads. So a slow reader holds up
nobody, its cost is known exactly, and everything that was buffered leaves ahead of any error. Bytes are
*put* here, *taken* for the connection's outlet, and *sent* once the kernel has them.
"""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Mapping

from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from relay.front.http.outlet import Outlet
from relay.gateway.errors import ApiError
from relay.gateway.fairness import TenantShares

ALL_REPLIES_BYTES = 192 * 2**20  # For all buffered replies. A tenant alone may have half.
WRITE_BYTES = 64 * 2**10  # The size of one write. A reply that buffers less than this is never refused.


class SendBuffer:
    def __init__(self, send: Send, shares: TenantShares, tenant: str, outlet: Outlet | None = None) -> None:
        """Without an outlet, what `send` has taken counts as sent."""
        self._send, self._shares, self.tenant, self._outlet = send, shares, tenant, outlet
        self._is_idle = asyncio.Event()  # While `deliver` has taken all that was put.
        self._token_ends: deque[tuple[int, int, int]] = (
            deque()
        )  # Each waiting event's end, choice and tokens.
        self._unsent_tokens = Counter[int]()  # Their sums, by choice.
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
        self._wake()

    def put(self, part: bytes, choice: int = 0, tokens: int = 0) -> None:
        """It tells a client of so many tokens of that choice."""
        self._parts += (part[start : start + WRITE_BYTES] for start in range(0, len(part), WRITE_BYTES))
        self.put_bytes, self.put_s = self.put_bytes + len(part), time.monotonic()
        self.note_unsent(choice, tokens)
        self.hold(len(part))
        self._wake()

    def put_if_clear(self, part: bytes, choice: int, tokens: int) -> bool:
        """For an event that is not the last. It goes straight to the outlet, or is not taken."""
        if not (self._is_idle.is_set() and (outlet := self._outlet) and outlet.write_chunk(part)):
            return False
        self.put_bytes = self.taken_bytes = self.put_bytes + len(part)
        self.put_s = time.monotonic()
        if outlet.get_write_buffer_size():
            self.note_unsent(choice, tokens)
        return True

    @property
    def sent_bytes(self) -> int:
        return self.taken_bytes - (self._outlet.get_write_buffer_size() if self._outlet else 0)

    def unsent_tokens(self, choice: int) -> int:
        while self._token_ends and self._token_ends[0][0] <= self.sent_bytes:
            self._forget(*self._token_ends.popleft())
        return self._unsent_tokens[choice]

    def note_unsent(self, choice: int, tokens: int) -> None:
        """These count as sent once all that has been put by now is."""
        if tokens:
            self._token_ends.append((self.put_bytes, choice, tokens))
            self._unsent_tokens[choice] += tokens

    def _forget(self, _end_bytes: int, choice: int, tokens: int) -> None:
        self._unsent_tokens[choice] -= tokens

    async def all_sent(self) -> None:
        """Or the client has gone. Call it between `open` and `close`."""
        await self._is_idle.wait()
        await self._outlet_is_clear()
        self.put_s = time.monotonic()  # No keep-alive is due.

    def truncate(self, size_bytes: int) -> None:
        """Go back to when `put_bytes` was this."""
        assert self.taken_bytes <= size_bytes, (self.taken_bytes, size_bytes)
        while self.put_bytes > size_bytes:
            self.put_bytes -= (dropped := len(self._parts.pop()))
            self.hold(-dropped)
        while self._token_ends and self._token_ends[-1][0] > size_bytes:
            self._forget(*self._token_ends.pop())

    def close(self) -> None:
        self._is_closed = True
        self._wake()

    async def deliver(self) -> None:
        """Returns once all has been sent. Call it once."""
        send = self._send
        del self._send  # It leads back to this buffer, and a cycle would keep the whole request in memory.
        while not self._head:
            await self._next_news()
        await send(self._head)
        has_more = True
        while has_more:
            while not (self._parts or self._is_closed):
                self._is_idle.set()
                await self._next_news()
            await self._outlet_is_clear()  # Until then, a shutdown can take these parts back.
            body = self._take()
            # The last bytes must end the response, since a client may send its next request at once.
            has_more = bool(self._parts) or not self._is_closed
            await send({"type": "http.response.body", "body": body, "more_body": has_more})
            self.hold(-len(body))
            if self._parts:
                await asyncio.sleep(0)  # Sending does not pause while the socket has room.
        await self._outlet_is_clear()

    async def _outlet_is_clear(self) -> None:
        if self._outlet:
            await self._outlet.is_clear.wait()

    def _wake(self) -> None:
        self._is_idle.clear()
        self._news.set()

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
