"""When a choice is complete: its limit, its stop tokens and its stop strings."""

from msgspec import Struct


class StopCriteria(Struct, frozen=True):
    max_tokens: int
    stop_tokens: frozenset[int] = frozenset()
    stops: tuple[str, ...] = ()
    keep_stop: bool = False
    min_tokens: int = 0  # No stop string ends within these, and the ring draws no stop token there.
    chosen_tokens: frozenset[int] = frozenset()  # The stop tokens that only the client asked for.
