"""Path MTU discovery by padded probes, as in RFC 8899. It also finds whether UDP gets through at all."""

import math

# UDP payloads that fit IPv6's least MTU, common tunnels, PPPoE, Ethernet (IPv6 and IPv4) and jumbo frames.
SIZES_BYTES = (1200, 1252, 1352, 1392, 1432, 1452, 1472, 8952)

# Probes are large, and a thin path that is full looks like one that is down.
_MIN_PAUSE_S, _UNHURRIED_PAUSE_S = 0.1, 0.5
_MAX_PAUSE_DOWN_S, _MAX_PAUSE_UP_S = 2.0, 60.0
_DOWN_PAUSE_SHARE = 1 / 32  # While UDP is down, probes are this share of the outage so far apart.
_FIRST_SEARCH_PAUSE_S = 0.5


class Prober:
    def __init__(self, now_s: float) -> None:
        self.packet_bytes = 0  # The largest that is known to get through. Zero while none is.
        self.wake_s = self._changed_s = now_s
        self._probed_s = -math.inf

    def due(self, now_s: float) -> list[int]:
        """The sizes of the probes to send now."""
        if now_s < self.wake_s:
            return []
        lasted_s = now_s - self._changed_s
        if not self.packet_bytes:
            self._probed_s = now_s
            self.wake_s = now_s + min(max(lasted_s * _DOWN_PAUSE_SHARE, _MIN_PAUSE_S), _MAX_PAUSE_DOWN_S)
            return [SIZES_BYTES[0]]
        larger = [size for size in reversed(SIZES_BYTES) if size > self.packet_bytes]
        pause_s = min(max(lasted_s, _FIRST_SEARCH_PAUSE_S), _MAX_PAUSE_UP_S)
        self.wake_s = now_s + pause_s if larger else math.inf
        return larger

    def on_answer(self, probe_bytes: int, now_s: float) -> None:
        if probe_bytes in SIZES_BYTES:
            if not self.packet_bytes:
                # The answer may be to a probe from before the path changed.
                self.packet_bytes = SIZES_BYTES[0]
                self.wake_s = self._changed_s = now_s
            else:
                self.packet_bytes = max(self.packet_bytes, probe_bytes)

    def on_probed(self, now_s: float) -> None:
        """The other end's probe has come, so ours may too."""
        if not self.packet_bytes:
            self.wake_s = now_s

    def on_other_way_working(self) -> None:
        """Then nothing waits for datagrams."""
        if not self.packet_bytes:
            self.wake_s = max(self.wake_s, self._probed_s + _UNHURRIED_PAUSE_S)

    def give_up(self, now_s: float) -> None:
        self.packet_bytes = 0
        self.wake_s = self._changed_s = now_s
