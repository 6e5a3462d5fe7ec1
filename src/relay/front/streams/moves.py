"""The pace at which a front moves streams to a coordinator: the pace at which that one takes them. No I/O.

What must always hold: a coordinator has at most one window of a front's running streams that it has not yet
got round to, and one of its queued requests. The rest wait at the front, or stay where they are.
"""

from collections.abc import Hashable

from relay.front.streams.coordinator_table import Coordinator
from relay.front.streams.pending_requests import HeldStream

# So 256 short streams move in each round trip, which keeps a coordinator busy across a continent.
WINDOW_TOKENS, LEAST_TOKENS = 2**19, 2**11


class Moves:
    def __init__(self) -> None:
        # The tokens of each stream that is on its way, by its coordinator and by whether it was running.
        self._windows: dict[tuple[Coordinator, bool], dict[HeldStream, int]] = {}
        self._held_up: set[Hashable] = set()

    def begin(self, stream: HeldStream, coordinator: Coordinator) -> None:
        window = self._windows.setdefault((coordinator, stream.has_run), {})
        window[stream] = max(stream.length, LEAST_TOKENS)

    def end(self, stream: HeldStream, coordinator: Coordinator) -> None:
        """That coordinator has answered about it, or has lost it."""
        if window := self._windows.get(key := (coordinator, stream.has_run)):
            window.pop(stream, None)
            if not window:
                del self._windows[key]

    def is_full(self, stream: HeldStream, coordinator: Coordinator) -> bool:
        return sum(self._windows.get((coordinator, stream.has_run), {}).values()) >= WINDOW_TOKENS

    def hold_up(self, stream: HeldStream) -> None:
        """With all that are like it, until the next `tick`. So a tick seeks no coordinator for those."""
        self._held_up.add(_kind_of(stream))

    def is_held_up(self, stream: HeldStream) -> bool:
        return _kind_of(stream) in self._held_up

    def tick(self) -> None:
        self._held_up.clear()


def _kind_of(stream: HeldStream) -> Hashable:
    return stream.spec, stream.cell, stream.has_run
