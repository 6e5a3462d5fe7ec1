"""What an operator and a model ask of the planner."""

from dataclasses import dataclass, field, fields
from functools import cached_property

from relay.cluster.plan import LEAST_HORIZON
from relay.cluster.protocols import SPOKEN, Protocols
from relay.control.planner.footprint import LEAST_PAGES, Footprint
from relay.placement.timing import Timing

# 67 million tokens, which only a tiny model fits. A larger table of pages would stall a step as it grew.
MOST_PAGES = 2**22


@dataclass(frozen=True, kw_only=True)
class Settings:
    layers: int
    fingerprint: str  # Only workers that have it are assigned...
    protocols: Protocols = SPOKEN  # ...and only those that speak the commonest of these.
    stages: int = 4
    rings: int | None = None  # None means as many as possible, while each city keeps a spare.
    # Off as `ServingOptions.standby` is, which says why. See journal/twins.md.
    standby: bool = False  # Each of those rings has a twin as well.
    sites: tuple[str, ...] = ()  # The order to visit them in. Without one, the shortest is found.
    footprint: Footprint = field(default_factory=Footprint)  # By default, layers take no memory.
    # Asked for by a distilled drafter, which reads the first stage's output. An even load comes first.
    first_stage_layers: int | None = None
    capacity_pages: int = MOST_PAGES  # A ring has as many as its machines' memory holds, up to this.
    least_pages: int = LEAST_PAGES
    context_pages: int = 2**31  # The longest sequence's.
    version_horizon: int = LEAST_HORIZON  # See `View.seen_by_stages`.
    timing: Timing = field(default_factory=Timing, compare=False)  # It is live, and decides no size.

    def __post_init__(self) -> None:
        if not 1 <= self.stages <= self.layers:
            raise ValueError(f"stages must be from 1 to the model's {self.layers} layers, not {self.stages}")

    def __hash__(self) -> int:
        return self._hash

    @cached_property
    def _hash(self) -> int:
        """It is in the key of every size that the planner remembers."""
        return hash(tuple(getattr(self, each.name) for each in fields(self) if each.compare))
