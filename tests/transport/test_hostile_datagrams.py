"""A stranger's packets change nothing. A peer that holds the key can lose its link, and do no more."""

from contextlib import suppress
from random import Random

import pytest

from relay.transport.datagrams import formats, parity
from relay.transport.datagrams.encryption import WINDOW_PACKETS, Cipher, Opener
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import Link
from relay.transport.frames import FrameError
from tests.transport.path import OFFER, Path


def damaged(packet: bytes, random: Random) -> bytes:
    at = random.randrange(len(packet))
    flipped = packet[:at] + bytes([packet[at] ^ 1 << random.randrange(8)]) + packet[at + 1 :]
    return random.choice([flipped, packet[:at], packet + b"\0", packet[:at] + random.randbytes(40)])


def run_beside(attacks: bool) -> tuple[list[tuple[float, bytes]], list[bytes], list[bytes]]:
    """All that can be seen of a link: what it delivers, when, and every packet that either end sends."""
    path, random = Path(), Random(1)
    stranger = Cipher(OFFER.link_id, b"s" * 32)
    for number in range(100):
        path.send(b"%d" % number * 3000)
        path.run(0.02)
        for source, target in ((path.near, path.far), (path.far, path.near)) if attacks else ():
            replayed = random.choices(target.taken_packets or [b""], k=10)
            altered = [damaged(packet, random) for packet in source.sent_packets[-20:]]
            reflected = target.sent_packets[-5:]
            for packet in (*replayed, *altered, *reflected, *stranger.encrypt([bytes([formats.PROBE])] * 10)):
                path.take_packet(target, packet)
    return path.far.received, path.near.sent_packets, path.far.sent_packets


def test_forged_damaged_replayed_and_reflected_packets_change_nothing() -> None:
    undisturbed = run_beside(attacks=False)

    assert len(undisturbed[0]) > 90
    assert run_beside(attacks=True) == undisturbed


def test_each_packet_opens_once_in_any_order_across_changes_of_key() -> None:
    cipher, opener, random = Cipher(b"link-1", b"k" * 32, 64), Opener(b"k" * 32, 64), Random(2)
    packets = cipher.encrypt([b"%d" % number for number in range(WINDOW_PACKETS + 100)])
    held, *rest = packets
    shuffled = sorted(rest, key=lambda packet: int.from_bytes(packet[6:12]) + random.uniform(0, 30))

    opened = [opener.open(packet) for packet in shuffled for _ in range(2)]

    assert sorted(opened[::2]) == [(number, b"%d" % number) for number in range(1, len(packets))]
    assert not any(opened[1::2])
    assert opener.open(held) is None  # Too late to tell from a replay.


def lie(random: Random) -> bytes:
    def number() -> int:
        return random.choice([0, 1, 2, 3, 7, 143, 144, 255])

    count, size = number(), random.choice([1, 6, 100])
    shard = formats.SHARD_HEADER.pack(formats.SHARD, number(), count * size, count, number()) + bytes(size)
    time_s, gaps, missing = random.choice([0, 1e-9, 1e12]), *(random.randbytes(number()) for _ in range(2))
    ack = formats.Ack(
        number(), time_s, time_s, number(), gaps, number() % 3, missing, random.choice([0, 1200, 8952])
    )
    plaintext = random.choice([shard, formats.encode_ack(ack), bytes([formats.PROBE])])
    return damaged(plaintext, random) if random.random() < 0.2 else plaintext


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("seed", range(5))
def test_a_peer_with_the_key_can_cause_no_error_but_a_refusal(seed: int) -> None:
    random = Random(seed)
    for _ in range(30):
        link, liar = Link(OFFER, 0, is_dialer=False), Cipher(OFFER.link_id, OFFER.dialer_secret)
        for step in range(200):
            link.send(bytes(random.choice([0, 5000])), Priority.NORMAL)
            record = formats.encode_record(formats.Block(random.randrange(4), random.randbytes(8)))
            with suppress(FrameError):
                link.on_packets(liar.encrypt([lie(random)]), step / 50)
            with suppress(FrameError):
                link.on_record(damaged(record, random), step / 50)
            link.poll(step / 50, 10_000)
            assert link.wake_s > step / 50


@pytest.mark.parametrize("seed", range(30))
def test_any_shards_as_many_as_the_data_rebuild_a_block(seed: int) -> None:
    random = Random(seed)
    count = random.choice([1, 2, 9, 70, parity.MAX_DATA_SHARDS])
    block = random.randbytes(random.randint(count, count * 1429))
    indices = random.sample([*range(count), *range(parity.MAX_DATA_SHARDS, parity.MAX_SHARDS)], count)

    shards = dict(zip(indices, parity.shards_of(block, count, indices), strict=True))

    assert parity.rebuild(shards, count, len(block)) == block
