"""An agent's calls to its accounts process."""

import asyncio
from collections.abc import Awaitable, Callable
from socket import socket

import pytest

from relay.agent.usage import calls
from relay.gateway.errors import ApiError


def with_queue(story: Callable[[socket, socket], Awaitable[None]]) -> None:
    ours, theirs = calls.new_queue()
    with ours, theirs:
        asyncio.run(asyncio.wait_for(story(ours, theirs), 120))


async def reverse(name: str, body: bytes) -> bytes:
    if name == "refuse":
        raise ApiError(503, "disk_failed", "no room")
    return body[::-1]


def test_calls_that_are_made_before_the_process_runs_are_answered():
    async def story(ours: socket, theirs: socket) -> None:
        bodies = [bytes(range(256)) * size for size in (0, 1, 40_000)]
        answers = asyncio.gather(*(calls.call(ours, "reverse", body) for body in bodies))
        await asyncio.sleep(0)
        process = asyncio.create_task(calls.answer_calls(theirs, reverse))

        assert await answers == [body[::-1] for body in bodies]
        with pytest.raises(ApiError, match="no room") as refusal:
            await calls.call(ours, "refuse", b"")
        assert (refusal.value.status, refusal.value.code) == (503, "disk_failed")
        process.cancel()

    with_queue(story)


@pytest.mark.parametrize("ended", ["call", "process"])
def test_a_call_ends_with_either_side_and_the_next_is_answered(ended):
    async def story(ours: socket, theirs: socket) -> None:
        has_begun, has_ended = asyncio.Event(), asyncio.Event()

        async def hang(*_: object) -> bytes:
            has_begun.set()
            try:
                return await asyncio.Future()
            finally:
                has_ended.set()

        process = asyncio.create_task(calls.answer_calls(theirs, hang))
        call = asyncio.create_task(calls.call(ours, "hang", b""))
        await has_begun.wait()
        (call if ended == "call" else process).cancel()
        await has_ended.wait()
        with pytest.raises(asyncio.CancelledError if ended == "call" else ApiError):
            await call

        process.cancel()
        await asyncio.wait([process])
        process = asyncio.create_task(calls.answer_calls(theirs, reverse))
        assert await calls.call(ours, "reverse", b"ab") == b"ba"
        process.cancel()

    with_queue(story)
