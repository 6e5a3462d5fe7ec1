"""Calls from an agent to its accounts process. Each has a socket of its own, so closing that cancels it.

Those sockets wait in one *queue*, which outlives the process. So a call that is made while the process starts
is answered once it has. Bodies are bytes that the agent need not read.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress

import msgspec
from msgspec import Struct

from relay.gateway.errors import ApiError

TAKEN_UP_S = 30.0  # The process may be starting, on a busy machine.

_TAKEN_UP = b"+"
_LENGTH_BYTES = 4
_BUFFER_BYTES = 2**20

Answerer = Callable[[str, bytes], Awaitable[bytes]]  # It raises ApiError.


class _Call(Struct, array_like=True):
    name: str
    body: bytes


class _Answer(Struct, array_like=True):
    body: bytes = b""
    refusal: tuple[int, str, str] | None = None


def new_queue() -> tuple[socket.socket, socket.socket]:
    """The agent's end, and the process's."""
    ours, theirs = socket.socketpair(type=socket.SOCK_DGRAM)
    ours.setblocking(False)
    return ours, theirs


async def call(queue: socket.socket, name: str, body: bytes) -> bytes:
    """Raises ApiError."""
    try:
        reader, writer = await _connect(queue)
        with closing(writer):
            _write(writer, _Call(name, body))
            async with asyncio.timeout(TAKEN_UP_S):
                await reader.readexactly(len(_TAKEN_UP))
            answer = msgspec.msgpack.decode(await _read(reader), type=_Answer)
    except (OSError, asyncio.IncompleteReadError):
        why = "this gateway's accounts process does not answer; try again, or see logs/accounts.log"
        raise ApiError(503, "not_confirmed", why) from None
    if answer.refusal:
        raise ApiError(*answer.refusal)
    return answer.body


async def _connect(queue: socket.socket) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    ours, theirs = socket.socketpair()
    with ours, theirs:
        socket.send_fds(queue, [b"+"], [theirs.fileno()])
        return await asyncio.open_connection(sock=ours.dup(), limit=_BUFFER_BYTES)


async def answer_calls(queue: socket.socket, answerer: Answerer) -> None:
    """For ever."""
    loop, has_call = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(queue, has_call.set)
    queue.setblocking(False)
    try:
        async with asyncio.TaskGroup() as tasks:
            while await has_call.wait():
                has_call.clear()
                with suppress(BlockingIOError):
                    while True:
                        for descriptor in socket.recv_fds(queue, 1, 1)[1]:
                            tasks.create_task(_answer_one(socket.socket(fileno=descriptor), answerer))
    finally:
        loop.remove_reader(queue)


async def _answer_one(connection: socket.socket, answerer: Answerer) -> None:
    reader, writer = await asyncio.open_connection(sock=connection, limit=_BUFFER_BYTES)
    with closing(writer), suppress(ConnectionError, asyncio.IncompleteReadError):
        writer.write(_TAKEN_UP)
        asked = msgspec.msgpack.decode(await _read(reader), type=_Call)
        async with asyncio.TaskGroup() as tasks:
            work = tasks.create_task(_send_answer(writer, asked, answerer))
            with suppress(ConnectionError):
                await reader.read()  # The agent hangs up when it has the answer, or no longer wants it.
            work.cancel()


async def _send_answer(writer: asyncio.StreamWriter, asked: _Call, answerer: Answerer) -> None:
    try:
        answer = _Answer(await answerer(asked.name, asked.body))
    except ApiError as error:
        answer = _Answer(refusal=(error.status, error.code, str(error)))
    if not writer.is_closing():
        _write(writer, answer)


def _write(writer: asyncio.StreamWriter, message: _Call | _Answer) -> None:
    frame = msgspec.msgpack.encode(message)
    writer.writelines([len(frame).to_bytes(_LENGTH_BYTES), frame])


async def _read(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(int.from_bytes(await reader.readexactly(_LENGTH_BYTES)))
