"""The datagram protocol in virtual time: one hop of a full ring, 60 ms long, over every kind of path."""

from random import Random
from statistics import fmean

import pytest

from relay.transport.datagrams.encryption import Cipher
from relay.transport.datagrams.formats import Ack
from relay.transport.datagrams.lanes import Priority
from relay.transport.datagrams.link import LinkStats
from relay.transport.datagrams.sender import Sender
from tests.transport.path import OFFER, Path

BATCH_BYTES, STEP_S = 96_000, 0.015
ROUND_TRIP_S = 0.12


def settled(path: Path) -> Path:
    """It has found its packet size, its window and its loss."""
    path.stream(BATCH_BYTES, STEP_S, for_s=3)
    return path


def parity_share(before: LinkStats, after: LinkStats) -> float:
    return (after.parity_packets - before.parity_packets) / (after.data_packets - before.data_packets)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize(
    ("loss_share", "loss_burst", "most_parity"),
    [(0, 1, 0.02), (0.001, 1, 0.05), (0.01, 1, 0.1), (0.01, 4, 0.25), (0.05, 1, 0.25)],
)
def test_lost_packets_cost_no_round_trip_and_parity_follows_the_loss(
    loss_share: float, loss_burst: int, most_parity: float
) -> None:
    path = Path()
    path.set(loss_share=loss_share, loss_burst=loss_burst)
    before = settled(path).near.link.stats

    lateness_s = path.stream(BATCH_BYTES, STEP_S, for_s=5)

    assert fmean(lateness_s) < 0.005
    assert parity_share(before, path.near.link.stats) < most_parity
    assert path.near.link.stats.loss == pytest.approx(loss_share, rel=0.5)
    assert path.near.link.stats.round_trip_s == pytest.approx(ROUND_TRIP_S, abs=0.005)


def test_loss_that_begins_suddenly_is_not_taken_for_a_full_link() -> None:
    path = settled(Path())
    path.set(loss_share=0.05, jitter_s=0.01)
    path.stream(BATCH_BYTES, STEP_S, for_s=1.5)

    assert fmean(path.stream(BATCH_BYTES, STEP_S, for_s=3)) < 0.02


@pytest.mark.parametrize("delay_s", [0.16, 0.21])
def test_a_longer_route_is_not_taken_for_a_full_link(delay_s: float) -> None:
    path = Path()
    path.set(loss_share=0.01)
    settled(path).set(delay_s=delay_s)
    path.stream(BATCH_BYTES, STEP_S, for_s=1.5)

    assert fmean(path.stream(BATCH_BYTES, STEP_S, for_s=3)) < 0.005


def test_wide_jitter_is_not_taken_for_a_full_link() -> None:
    path = Path()
    path.set(jitter_s=0.04)
    path.stream(2 * BATCH_BYTES, STEP_S, for_s=5)

    assert fmean(path.stream(2 * BATCH_BYTES, STEP_S, for_s=1)) < 0.06


@pytest.mark.parametrize(("mbit_s", "loss_share"), [(4, 0), (32, 0), (32, 0.02)])
def test_a_full_link_is_used_but_not_flooded(mbit_s: float, loss_share: float) -> None:
    path = Path(mbit_s)
    path.set(loss_share=loss_share)
    for _ in range(600):
        path.send(bytes(int(mbit_s * 2500)))  # A fiftieth of a second's worth.
    path.run(4)
    frames, packets, drops = len(path.far.received), len(path.near.sent_packets), path.near.dropped_by_queue
    path.run(6)

    assert path.near.link.stats.packet_bytes
    assert len(path.far.received) - frames > 0.7 * 6 * 50
    assert path.near.dropped_by_queue - drops < 0.05 * (len(path.near.sent_packets) - packets)


@pytest.mark.parametrize(("before_mbit_s", "mbit_s"), [(1000, 32), (32, 4)])
def test_a_link_that_suddenly_narrows_is_soon_used_and_not_flooded(
    before_mbit_s: float, mbit_s: float
) -> None:
    path = Path(before_mbit_s)
    path.stream(min(BATCH_BYTES, int(before_mbit_s * 1600)), STEP_S, for_s=3)
    path.set(bytes_per_s=mbit_s * 1e6 / 8)
    for _ in range(400):
        path.send(bytes(int(mbit_s * 2500)))  # A fiftieth of a second's worth.
    path.run(2)
    frames, packets, drops = len(path.far.received), len(path.near.sent_packets), path.near.dropped_by_queue
    path.run(4)

    assert len(path.far.received) - frames > 0.7 * 4 * 50
    assert path.near.dropped_by_queue - drops < 0.05 * (len(path.near.sent_packets) - packets)


@pytest.mark.parametrize("mtu_bytes", [1500, 576], ids=["datagrams", "stream"])
def test_an_urgent_frame_passes_megabytes_that_were_sent_before_it(mtu_bytes: int) -> None:
    path = Path(mbit_s=32)
    path.set(mtu_bytes=mtu_bytes)
    path.send(pages := bytes(30_000_000), Priority.BULK)
    path.run(3)
    path.send(prompt := bytes(2_000_000))
    path.run(0.1)
    path.send(b"verdict", Priority.URGENT)
    path.run(0.15)
    assert path.far.frames == [b"verdict"]

    path.run(15)
    assert path.far.frames == [b"verdict", prompt, pages]


def test_bulk_alone_leaves_the_queue_short_for_other_links() -> None:
    path, waits_s = Path(mbit_s=32), []
    path.send(bytes(30_000_000), Priority.BULK)
    path.run(2)
    for _ in range(400):
        path.run(0.01)
        waits_s.append(max(path.near.line.free_s - path.now_s, 0))

    assert fmean(waits_s) < 0.015


@pytest.mark.parametrize(
    ("mtu_bytes", "packet_bytes"), [(9000, 8952), (1500, 1472), (1420, 1392), (1280, 1252)]
)
def test_the_largest_packet_that_passes_is_found(mtu_bytes: int, packet_bytes: int) -> None:
    path = Path()
    path.set(mtu_bytes=mtu_bytes, loss_share=0.05)
    path.stream(8000, STEP_S, for_s=3)

    assert path.near.link.stats.packet_bytes == packet_bytes


def test_a_path_whose_mtu_shrinks_in_silence_loses_no_frame() -> None:
    path = settled(Path())
    path.set(mtu_bytes=1300)

    assert max(path.stream(BATCH_BYTES, STEP_S, for_s=3)) < 1
    assert path.near.link.stats.packet_bytes == 1252


def test_the_stream_takes_over_before_a_stage_is_missed_and_hands_back() -> None:
    path = Path()
    path.stream(8000, STEP_S, for_s=1)
    path.set(loss_share=1)
    assert max(path.stream(8000, STEP_S, for_s=3)) < 0.6
    assert path.near.link.stats.packet_bytes == 0

    path.set(loss_share=0, losing=0)
    path.stream(8000, STEP_S, for_s=1)
    assert path.near.link.stats.packet_bytes == 1472


def test_a_link_resumes_within_two_round_trips_of_a_long_cut() -> None:
    path = settled(Path())
    path.is_cut = True
    path.send(b"held")
    path.run(4)
    path.is_cut = False
    path.lose_the_stream()
    path.run(2 * ROUND_TRIP_S + 0.1)

    assert path.far.frames[-1] == b"held"


@pytest.mark.parametrize("seed", range(20))
def test_every_frame_comes_once_and_in_its_lanes_order_whatever_the_path_does(seed: int) -> None:
    random = Random(seed)
    path = Path(random.choice([4, 32, 1000]), random.choice([0.0001, 0.02, 0.15]), seed)
    sent: list[list[bytes]] = [[] for _ in Priority]
    for _ in range(12):
        path.set(loss_share=random.choice([0, 0.02, 0.4, 1]), loss_burst=random.choice([1, 5, 40]))
        path.set(mtu_bytes=random.choice([1000, 1280, 1500, 9000]), jitter_s=random.choice([0, 0.03]))
        path.reorder_share, path.is_cut = random.choice([0, 0.2]), random.random() < 0.15
        for _ in range(20):
            lane = random.choice(list(Priority))
            sent[lane].append(bytes([lane]) + random.randbytes(random.choice([0, 30, 1400, 9000, 70_000])))
            path.send(sent[lane][-1], lane)
            path.run(random.expovariate(50))
    path.is_cut = False
    while len(path.far.received) < 12 * 20:
        assert path.now_s < 300
        path.run(0.1)

    assert [[frame for frame in path.far.frames if frame[0] == lane] for lane in Priority] == sent


def test_a_path_is_given_up_if_it_stops_with_the_window_full_of_blocks_that_have_arrived() -> None:
    """As when they came by the stream, or the rest of their packets is parity."""
    sender, blocks = Sender(Cipher(OFFER.link_id, OFFER.dialer_secret), 0), 12
    for number in range(blocks):
        sender.add_block(number, bytes(100_000), 1400, 0)
    while sender.has_shards_due:
        sender.send_burst(0)

    sender.on_ack(Ack(0, 0.06, 0, 1400, b"", next_block=blocks, missing=b"", probe_bytes=0), ROUND_TRIP_S)

    assert sender.flying_bytes >= sender.congestion.window_bytes
    assert sender.stalled_s < ROUND_TRIP_S + 0.5


@pytest.mark.parametrize("mbit_s", [0.25, 0.5])
def test_a_trickle_is_not_flooded_gets_no_parity_and_is_used_in_full_once_it_widens(mbit_s: float) -> None:
    path = Path()
    path.stream(600, 0.02, for_s=2)
    path.set(bytes_per_s=mbit_s * 1e6 / 8)
    for _ in range(int(mbit_s * 8000)):
        path.send(bytes(600))
    path.run(15)
    before, frames, drops = path.near.link.stats, len(path.far.received), path.near.dropped_by_queue
    path.run(10)
    after = path.near.link.stats

    assert (len(path.far.received) - frames) * 600 > 0.7 * 10 * mbit_s * 1e6 / 8
    assert path.near.dropped_by_queue - drops < 0.15 * (after.data_packets - before.data_packets)
    assert parity_share(before, after) == 0

    path.set(bytes_per_s=125e6)
    path.run(10)
    path.stream(BATCH_BYTES, STEP_S, for_s=8)
    assert fmean(path.stream(BATCH_BYTES, STEP_S, for_s=1)) < 0.01


def test_a_link_knows_how_long_its_backlog_will_take_only_on_a_thin_path() -> None:
    path = Path()
    path.stream(600, 0.02, for_s=2)
    path.send(bytes(500_000))
    assert path.near.link.clearing_s == 0

    path.set(bytes_per_s=31_250)
    path.run(3)

    assert path.near.link.clearing_s == pytest.approx(15, rel=0.2)


def test_one_blip_does_not_make_an_idle_link_a_trickle() -> None:
    path = Path()
    path.stream(600, 0.02, for_s=2)
    path.set(loss_share=1)
    for _ in range(15):
        path.send(bytes(600))
        path.run(0.02)
    path.set(loss_share=0)
    path.run(2)

    assert max(path.stream(BATCH_BYTES, STEP_S, for_s=STEP_S)) < 0.1
