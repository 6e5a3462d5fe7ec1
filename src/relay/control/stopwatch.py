"""Times how long each of a set of keys has been in some state without a break."""

from collections.abc import Hashable, Iterable
from typing import Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)


class Stopwatch(Generic[Key]):
    def __init__(self) -> None:
        self.seconds: dict[Key, float] = {}
        self._since_s: dict[Key, float] = {}

    def observe(self, keys: Iterable[Key], now_s: float) -> None:
        """Say which keys are in the state now. The time of any other is reset."""
        self._since_s = {key: self._since_s.get(key, now_s) for key in keys}
        self.seconds = {key: now_s - since_s for key, since_s in self._since_s.items()}

    def past(self, limit_s: float) -> list[Key]:
        return [key for key, seconds in self.seconds.items() if seconds >= limit_s]
