"""Taking in requests' bodies: bounded in size, in time and in sum, and off the event loop if long."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from starlette.requests import ClientDisconnect, Request

from relay.gateway.errors import ApiError

# Tokenising takes nearly 200 times a text's size in memory, so a body gets only what the context can use.
BODY_BYTES_PER_POSITION = 32
MIN_BODY_LIMIT_BYTES = 2**20
MAX_HELD_BYTES = 64 * 2**20  # Of all the bodies that are arriving or waiting for a thread.
MAX_UPLOAD_S = 30.0
INLINE_BODY_BYTES = 2048  # About a millisecond of tokenising.
THREADS = 2

_Prepared = TypeVar("_Prepared")


class Uploads:
    def __init__(self, context: int) -> None:
        self._limit_bytes = max(MIN_BODY_LIMIT_BYTES, context * BODY_BYTES_PER_POSITION)
        self._threads = ThreadPoolExecutor(THREADS, "uploads")
        self._held_bytes = 0

    async def take(self, request: Request, prepare: Callable[[bytes], _Prepared]) -> _Prepared:
        content = bytearray()
        try:
            await self._read(request, content)
            if len(content) <= INLINE_BODY_BYTES:
                return prepare(bytes(content))
            return await asyncio.get_running_loop().run_in_executor(self._threads, prepare, bytes(content))
        finally:
            self._held_bytes -= len(content)

    async def _read(self, request: Request, content: bytearray) -> None:
        try:
            async with asyncio.timeout(MAX_UPLOAD_S):
                async for part in request.stream():
                    content += part
                    self._held_bytes += len(part)
                    self._check_room(len(content))
        except (TimeoutError, ClientDisconnect):
            raise ApiError(408, "body_incomplete", f"A body must arrive within {MAX_UPLOAD_S:g} s.") from None

    def _check_room(self, body_bytes: int) -> None:
        if body_bytes > self._limit_bytes:
            raise ApiError(413, "body_too_large", f"A body may have {self._limit_bytes} bytes at most.")
        if body_bytes > INLINE_BODY_BYTES and self._held_bytes > MAX_HELD_BYTES:
            raise ApiError(429, "full", "Too many long requests are arriving at once. Try again shortly.")
