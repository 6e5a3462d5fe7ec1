"""Times work within a step, by a stopwatch that the host hands in. The ring itself reads no clock."""

from collections.abc import Callable

Stopwatch = Callable[[], float]


def timeless() -> float:
    """The stopwatch of a host whose own work takes none of a step's time."""
    return 0.0


class Timer:
    """Adds up the time that is spent within it."""

    def __init__(self, stopwatch: Stopwatch) -> None:
        self._stopwatch, self._seconds = stopwatch, 0.0

    def __enter__(self) -> None:
        self._seconds -= self._stopwatch()

    def __exit__(self, *_: object) -> None:
        self._seconds += self._stopwatch()

    def take_s(self) -> float:
        seconds, self._seconds = self._seconds, 0.0
        return seconds
