"""Congestion control: how much may be in flight, and how fast it may leave.

It tells congestion from random loss by two signs. A full link has a queue, which shows in the one-way delay.
And congestion loss goes away when we send less, so whatever is still lost just after a back-off is random.
Loss beyond that shrinks the congestion window, as in TCP. With no queue the window grows quickly, except near
where it last met a limit. With a queue that has overflowed it grows more slowly than TCP's, or not at all.

It decides once a *round*: a round trip's worth of acks. That is too few to judge a `ThinPath` by.
"""

import math
from dataclasses import dataclass, field
from statistics import median_low
from typing import NamedTuple

from relay.transport.datagrams.path_estimates import BaseDelay, Bottleneck
from relay.transport.datagrams.thin_path import SMALL_WINDOW_BYTES, ThinPath

INITIAL_WINDOW_BYTES = 512 << 10  # Paced. A replaced stage needs its links at full speed at once.
MAX_WINDOW_BYTES = 64 << 20
QUEUE_S = 0.015  # Less than this may be jitter.

_MIN_BURST_BYTES, _MAX_BURST_BYTES = 3 << 10, 256 << 10
_MIN_BLOCK_BYTES = 1100  # It fits the smallest packet.
_TIMER_S = 0.002  # Pacing cannot be finer than the shell's timer.
# Once the capacity is known, we pace a little above it, so that the estimate can rise, and queue little.
_PROBING_GAIN, _FULL_QUEUE_S = 1.2, 0.025
_MIN_ROUND_S = 0.025
_MIN_PACING_ROUND_S = 0.005
# A first overflow often understates the capacity. After a deeper cut, the first stage would learn that low
# rate, and never offer the link enough to correct it.
_BACK_OFF, _DEEPEST_BACK_OFF = 0.7, 0.5
_BULK_BACK_OFF, _BULK_GROWTH = 0.8, 1.15
_SLOW_GROWTH_BYTES, _UNSURE_GROWTH = 1000, 0.1
_MAX_RANDOM_LOSS = 0.25
_FAIR_QUEUE_BYTES = 48 << 10  # While less of a queue than this is ours, it is others who should back off.
# Without a queue of ours, loss counts as congestion only this far above the usual. That catches policers and
# very short buffers.
_UNCONFIRMED_SHARE, _UNCONFIRMED_PACKETS = 0.03, 8


@dataclass(slots=True)
class Round:
    began_s: float
    packets: int = 0
    lost_runs: list[int] = field(default_factory=list)
    peak_bytes: int = 0  # In flight.
    delays_s: list[float] = field(default_factory=list)
    overflowed: bool = False  # Its loss is put down to a full path, which parity would make worse.

    @property
    def lost_share(self) -> float:
        return sum(self.lost_runs) / self.packets


class _BackOff(NamedTuple):
    """The state before a back-off, which is restored if the loss turns out to be random."""

    window_bytes: int
    limit_bytes: float
    lost_share: float


class Congestion:
    def __init__(self, now_s: float) -> None:
        self.window_bytes = self.bulk_window_bytes = INITIAL_WINDOW_BYTES
        self.round_trip_s = 0.0
        self.queue_s = 0.0
        self.is_bulk = False  # What is being sent can wait, so it goes smoothly, by the smaller window.
        self.bottleneck, self.thin_path = Bottleneck(), ThinPath(now_s)
        self._round = Round(now_s)
        self._base_delay = BaseDelay(now_s)
        self._random_loss = 0.0
        self._limit_bytes = math.inf  # What the path held when it last overflowed.
        self._backed_off_s = -math.inf
        self._tentative: _BackOff | None = None  # Until the next round shows what is lost now.
        self._paced_s = now_s  # When all that has been sent would have left, at the pacing rate.

    @property
    def _is_near_limit(self) -> bool:
        return self.window_bytes < 1.5 * self._limit_bytes < math.inf

    def most_flying_bytes(self, *, is_bulk: bool) -> int:
        return int(min(self.bulk_window_bytes if is_bulk else self.window_bytes, self.thin_path.window_bytes))

    @property
    def paced_window_bytes(self) -> int:
        return self.most_flying_bytes(is_bulk=self.is_bulk)

    @property
    def block_bytes(self) -> int:
        """An urgent frame may wait for one block, so on a thin link they are small."""
        return max(self.paced_window_bytes // (16 if self.bottleneck.is_known else 6), _MIN_BLOCK_BYTES)

    @property
    def burst_bytes(self) -> int:
        is_gentle = self.is_bulk or self._is_near_limit or self.bottleneck.is_known
        share_bytes = self.paced_window_bytes // (32 if is_gentle else 4)
        least_bytes = min(_MIN_BURST_BYTES, self.paced_window_bytes // 8)
        return min(max(share_bytes, int(_TIMER_S * self._bytes_per_s), least_bytes), _MAX_BURST_BYTES)

    @property
    def release_s(self) -> float:
        """When pacing lets the next burst go. A batch on an idle link goes at once."""
        return self._paced_s - self.burst_bytes / self._bytes_per_s

    @property
    def _bytes_per_s(self) -> float:
        gain = _PROBING_GAIN if self.is_bulk or self._is_near_limit else 4
        most_bytes = max(
            _PROBING_GAIN * self.bottleneck.bytes_per_s * self._pacing_round_s, SMALL_WINDOW_BYTES
        )
        return (
            min(gain * self.paced_window_bytes, most_bytes, self.thin_path.window_bytes)
            / self._pacing_round_s
        )

    @property
    def _pacing_round_s(self) -> float:
        return max(self.round_trip_s, _MIN_PACING_ROUND_S)

    def on_send(self, sent_bytes: int, flying_bytes: int, now_s: float) -> None:
        self._paced_s = max(self._paced_s, now_s) + sent_bytes / self._bytes_per_s
        self._round.peak_bytes = max(self._round.peak_bytes, flying_bytes)

    def on_fates(self, packets: int, lost_runs: list[int], sent_s: float) -> None:
        self.thin_path.count(packets, sum(lost_runs))
        if sent_s > self._backed_off_s:  # Losses from before the last back-off have been acted on.
            self._round.packets += packets
            self._round.lost_runs += lost_runs

    def on_ack(self, round_trip_s: float, delay_s: float, acked_bytes: int, now_s: float) -> Round | None:
        """`delay_s` is one way, plus the difference between the clocks. Returns a round as it ends."""
        self.round_trip_s += (round_trip_s - self.round_trip_s) / (8 if self.round_trip_s else 1)
        self._base_delay.observe(delay_s, now_s)
        if not self._is_near_limit and delay_s - self._base_delay.seconds < QUEUE_S:
            self._grow(acked_bytes, self._round)  # TCP's slow start.
        if not self._round.packets:
            self._round.began_s = now_s
            return None
        self._round.delays_s.append(delay_s)
        if now_s - self._round.began_s < max(self.round_trip_s, _MIN_ROUND_S):
            return None
        ended, self._round = self._round, Round(now_s)
        self.queue_s = max(median_low(ended.delays_s) - self._base_delay.seconds, 0)
        self._end_round(ended, now_s)
        return ended

    def restart(self, now_s: float) -> None:
        """After an outage, which says little of how much the path can carry."""
        self.window_bytes = max(self.window_bytes // 2, min(self.window_bytes, INITIAL_WINDOW_BYTES))
        self._round, self._limit_bytes, self._tentative = Round(now_s), math.inf, None
        self.bottleneck = Bottleneck()

    def _end_round(self, ended: Round, now_s: float) -> None:
        trial, self._tentative = self._tentative, None
        self.thin_path.judge(self.bottleneck.recent_bytes_per_s, self.round_trip_s, self.queue_s, now_s)
        if trial and self.queue_s <= QUEUE_S and trial.lost_share / 2 < ended.lost_share < _MAX_RANDOM_LOSS:
            # The loss has outlasted our backing off, so it is the path's own.
            self._random_loss = min(ended.lost_share, trial.lost_share)
            self.window_bytes, self._limit_bytes = trial.window_bytes, trial.limit_bytes
            self.bottleneck.forget()
        else:
            self._adjust(ended, now_s)
        bulk_bytes = self.bulk_window_bytes * (_BULK_BACK_OFF if self.queue_s > QUEUE_S else _BULK_GROWTH)
        self.bulk_window_bytes = min(max(int(bulk_bytes), SMALL_WINDOW_BYTES), self.window_bytes)

    def _is_our_queue(self, ended: Round) -> bool:
        queued_bytes = ended.peak_bytes * self.queue_s / self._pacing_round_s
        return self.queue_s > QUEUE_S and queued_bytes > _FAIR_QUEUE_BYTES

    def _adjust(self, ended: Round, now_s: float) -> None:
        has_queue = self.queue_s > QUEUE_S
        is_our_queue = self._is_our_queue(ended)
        was_limited = ended.peak_bytes >= 0.9 * self.window_bytes or (has_queue and self.bottleneck.is_known)
        is_congested = sum(ended.lost_runs) > self._excused_losses(ended.packets, is_our_queue)
        ended.overflowed = (has_queue or is_congested) and (was_limited or is_our_queue)
        if ended.lost_share < self._random_loss or not (is_congested or is_our_queue or was_limited):
            self._random_loss += (ended.lost_share - self._random_loss) / 16
        if is_congested:
            self._back_off(ended, now_s)
        elif has_queue and self.bottleneck.is_known:  # No need to overflow it again: that hurts others too.
            self._grow(0 if is_our_queue else _SLOW_GROWTH_BYTES, ended)
        elif has_queue:  # Until it overflows, it may be no more than jitter.
            self._grow(self.window_bytes * _UNSURE_GROWTH * was_limited, ended)
        elif self._is_near_limit:  # Ever more slowly up to it, and ever faster past it, as CUBIC does.
            self._grow(abs(self._limit_bytes - self.window_bytes) / 6 + self.window_bytes / 100, ended)

    def _excused_losses(self, packets: int, is_our_queue: bool) -> float:
        expected = self._random_loss * packets
        unconfirmed = 0 if is_our_queue else _UNCONFIRMED_PACKETS + _UNCONFIRMED_SHARE * packets
        return 1.5 * expected + 4 * math.sqrt(expected) + unconfirmed

    def _grow(self, by_bytes: float, during: Round) -> None:
        """Twice what has been used leaves room for a burst, and no more is known to be safe."""
        full_bytes = self.bottleneck.bytes_per_s * (max(self.round_trip_s - self.queue_s, 0) + _FULL_QUEUE_S)
        grown_bytes = min(self.window_bytes + by_bytes, 2 * during.peak_bytes, full_bytes, MAX_WINDOW_BYTES)
        self.window_bytes = max(self.window_bytes, int(grown_bytes))

    def _back_off(self, ended: Round, now_s: float) -> None:
        got_through_bytes = min(ended.peak_bytes, self.window_bytes) * (1 - ended.lost_share)
        # One burst may have overflowed a path that can hold much more, if it is fed evenly.
        got_through_bytes = max(got_through_bytes, self.bottleneck.recent_bytes_per_s * self.round_trip_s)
        if max(ended.delays_s) - self._base_delay.seconds > 2 * QUEUE_S:
            self.bottleneck.on_overflow(now_s)
        share = min(max(0.8 * got_through_bytes / self.window_bytes, _DEEPEST_BACK_OFF), _BACK_OFF)
        self._tentative = _BackOff(self.window_bytes, self._limit_bytes, ended.lost_share)
        self.window_bytes = max(int(share * self.window_bytes), SMALL_WINDOW_BYTES)
        self._limit_bytes, self._backed_off_s = max(got_through_bytes, self.window_bytes), now_s
