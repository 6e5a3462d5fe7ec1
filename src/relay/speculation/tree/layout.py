"""How a model lays out its JSON, learned from each tenant's committed tokens, to be drafted.

With no mask, a model keeps its own white space, and splits punctuation into its own tokens. Those *layout*
tokens are half of an answer, and what comes at a *spot* is mostly what came there last time.
"""

from typing import NamedTuple

MAX_SPOTS = 8192  # Of all tenants. Then they are forgotten, and learned again in a few answers.
_FADE = 0.95  # With each token at a spot.
_FORCED_PRIOR = 0.75  # It weighs as much as one token.
_LEAST_WEIGHT = 0.05


class Spot(NamedTuple):
    """Any token that is no layout counts as None, so that no text is kept."""

    tenant: str
    last: int | None
    is_forced: bool
    forced: int | None


class _Seen:
    def __init__(self, spot: Spot) -> None:
        self.total, self.forced = 1.0, _FORCED_PRIOR * spot.is_forced
        self.layout: dict[int, float] = {}


class Layouts:
    def __init__(self) -> None:
        self._seen: dict[Spot, _Seen] = {}

    def observe(self, spot: Spot, *, was_forced: bool, layout: int | None) -> None:
        """`layout` is the token that came, if it is one and was not the forced one."""
        if len(self._seen) == MAX_SPOTS:
            self._seen.clear()
        seen = self._seen[spot] = self._seen.get(spot) or _Seen(spot)
        seen.total, seen.forced = seen.total * _FADE + 1, seen.forced * _FADE + was_forced
        seen.layout = {token: each * _FADE for token, each in seen.layout.items() if each > _LEAST_WEIGHT}
        if layout is not None:
            seen.layout[layout] = seen.layout.get(layout, 0) + 1

    def forced_probability(self, spot: Spot) -> float:
        seen = self._seen.get(spot) or _Seen(spot)
        return seen.forced / seen.total

    def others(self, spot: Spot) -> dict[int, float]:
        """The layout tokens that have come in place of the forced one, with their probabilities."""
        seen = self._seen.get(spot)
        return {token: each / seen.total for token, each in seen.layout.items()} if seen else {}
