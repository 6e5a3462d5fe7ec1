"""What an operator and a model ask of the planner."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True, kw_only=True)
class Settings:
    layers: int
    fingerprint: str  # Only workers that have it are seated.
    stages: int = 4
    rings: int | None = None  # None for as many as leave a spare in each city.
    standby: bool = False
    sites: tuple[str, ...] = ()  # The order to visit them in, unless another is clearly shorter.
    layer_bytes: int = 0  # One layer's weights.
    slot_bytes: int = 0  # One slot of one layer's cache.
    draft_bytes: int = 0  # What the early head adds to a slot. Any worker may become a head.
    capacity_pages: int = 75_000  # Less if memory demands.

    def __post_init__(self) -> None:
        if not 1 <= self.stages <= self.layers:
            raise ValueError(f"stages must be from 1 to the model's {self.layers} layers, not {self.stages}")
