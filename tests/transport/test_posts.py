"""Calls on kept connections, against a server that does as each body says."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress

import pytest

from relay.transport.posts import Posts


def with_a_server(story: Callable[[Callable[[bytes], Awaitable[bytes]]], Awaitable[None]]) -> int:
    """Returns how many connections it had."""
    connections = []

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connections.append(writer)
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                body = await reader.readexactly(int(head.rpartition(b"Content-Length:")[2]))
                await asyncio.sleep(0.1 * (body == b"late"))
                more = b"Connection: close\r\n" * (body == b"last")
                reply = b"HTTP/1.1 200 OK\r\n%bContent-Length: %d\r\n\r\n%b" % (more, len(body), body)
                writer.write({b"cut": reply[:-1], b"garbled": b"\0" * 9}.get(body, reply))
                if body in (b"cut", b"last"):
                    return

    async def no_tls() -> None:
        return None

    async def run() -> None:
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

            async def post(body: bytes) -> bytes:
                return (await posts.post(address, "path", body)).content

            with closing(posts := Posts(no_tls, {})):
                await story(post)

    asyncio.run(run())
    return len(connections)


def test_calls_in_turn_share_a_connection_and_those_at_once_each_get_their_own_reply():
    async def story(post):
        assert [await post(each) for each in (b"a", b"b" * 10**6)] == [b"a", b"b" * 10**6]
        assert await asyncio.gather(post(b"late"), post(b"c")) == [b"late", b"c"]

    assert with_a_server(story) == 2


def test_the_reply_to_a_call_that_was_given_up_reaches_no_other():
    async def story(post):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(post(b"late"), 0.05)
        assert [await post(b"last"), await post(b"next")] == [b"last", b"next"]

    with_a_server(story)


@pytest.mark.parametrize("flaw", [b"cut", b"garbled"])
def test_a_reply_that_is_not_whole_fails_only_its_own_call(flaw):
    async def story(post):
        with pytest.raises(ConnectionError):
            await post(flaw)
        assert await post(b"next") == b"next"

    assert with_a_server(story) == 2
