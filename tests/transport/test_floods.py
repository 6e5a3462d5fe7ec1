"""A caller with a certificate but no part in our ring gets a share of the event loop's time, and no more."""

import asyncio
import socket
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing

import pytest

from relay.system.processes import LOOPBACK
from relay.transport.connection import listen
from relay.transport.datagrams.encryption import Cipher
from relay.transport.datagrams.formats import SHARD, SHARD_HEADER, Block, Offer, encode_record
from relay.transport.datagrams.lanes import FrameQueue, Priority
from relay.transport.frames import header
from relay.transport.tls import Credentials
from relay.transport.udp import IS_AVAILABLE

pytestmark = pytest.mark.anyio

GIVE_UP_S = 60
WORK_S = 0.0005  # Of the processor's time, for each frame. So no test depends on its speed.


@pytest.fixture
def anyio_backend() -> tuple[str, dict[str, bool]]:
    return "asyncio", {"use_uvloop": True}


class Victim:
    def __init__(self, work_s: float) -> None:
        self.frames: list[bytes] = []
        self.is_closed, self.port, self._work_s = False, 0, work_s

    def on_frame(self, _connection: object, frame: bytes) -> None:
        self.frames.append(frame)
        until_s = time.thread_time() + self._work_s
        while time.thread_time() < until_s:
            pass

    def on_close(self, _connection: object) -> None:
        self.is_closed = True

    async def most_frames_in_a_pass(self, until: Callable[[], object]) -> int:
        most = 0
        while not until():
            before = len(self.frames)
            await asyncio.sleep(0)
            most = max(most, len(self.frames) - before)
        return most


@asynccontextmanager
async def calling(credentials: Credentials, victim: Victim) -> AsyncIterator[Callable[..., None]]:
    listener = await listen(LOOPBACK, 0, credentials, victim.on_frame, victim.on_close, trusting=False)
    victim.port = listener.sockets[0].getsockname()[1]
    async with asyncio.timeout(GIVE_UP_S):
        _, writer = await asyncio.open_connection(LOOPBACK, victim.port, ssl=credentials.client_context())
        with closing(listener), closing(writer):
            yield lambda *frames: writer.write(b"".join(header(frame) + frame for frame in frames))


def block_of(*frames: bytes) -> bytes:
    queue = FrameQueue()
    for frame in frames:
        queue.put(frame, Priority.NORMAL)
    return queue.cut(2**17, Priority.NORMAL)


@pytest.mark.long
async def test_small_frames_all_arrive_but_never_fill_a_pass(credentials):
    frames = [number.to_bytes(60) for number in range(600)]
    async with calling(credentials, victim := Victim(WORK_S)) as send:
        send(*frames)

        most = await victim.most_frames_in_a_pass(until=lambda: len(victim.frames) == len(frames))

    assert victim.frames == frames
    assert most * WORK_S < 0.15


@pytest.mark.skipif(not IS_AVAILABLE, reason="only Linux sends datagrams")
async def test_datagrams_beyond_the_share_are_dropped(credentials):
    offer, block = Offer.draw(), block_of(b"dear")
    shards = [SHARD_HEADER.pack(SHARD, number, len(block), 1, 0) + block for number in range(1, 61)]
    async with calling(credentials, victim := Victim(10 * WORK_S)) as send:
        send(offer.encode(), encode_record(Block(0, block)))
        await victim.most_frames_in_a_pass(until=lambda: victim.frames)
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            for packet in Cipher(offer.link_id, offer.dialer_secret).encrypt(shards):
                udp.sendto(packet, (LOOPBACK, victim.port))

        most = await victim.most_frames_in_a_pass(until=lambda: len(victim.frames) > 1)

    assert most < len(shards)


async def test_frames_that_are_saved_up_behind_a_missing_block_end_the_link(credentials):
    saved = [encode_record(Block(number, block_of(*[b""] * 5000))) for number in range(1, 10)]
    async with calling(credentials, victim := Victim(0)) as send:
        send(Offer.draw().encode(), *saved, encode_record(Block(0, block_of(b""))))

        await victim.most_frames_in_a_pass(until=lambda: victim.is_closed or victim.frames)

    assert not victim.frames
