"""Padding opens a new connection's window, and gives way to real frames."""

from relay.transport.warmup import WarmUp


def paddings_kib(*real_kib: int) -> list[int]:
    warm_up, sent_bytes, paddings = WarmUp(), 0, []
    while not warm_up.is_done:
        sent_bytes += real_kib[len(paddings)] << 10
        paddings.append(warm_up.padding_bytes(sent_bytes))
        sent_bytes += paddings[-1]
    return [padding >> 10 for padding in paddings]


def test_an_idle_connection_is_padded_as_fast_as_its_window_opens_and_then_never_again() -> None:
    assert paddings_kib(0, 0, 0, 0, 0, 0) == [12, 24, 48, 96, 192, 384]


def test_real_frames_take_the_place_of_padding() -> None:
    assert paddings_kib(0, 60, 0, 900, 0, 0) == [12, 0, 12, 0, 0, 0]
