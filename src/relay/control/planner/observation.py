"""What a gateway sees for itself, on its own links. Unlike what etcd says, it is never late."""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field

from relay.control.plan import Peer


@dataclass(frozen=True, slots=True)
class Observation:
    unheard_s: Mapping[Peer, float] = field(default_factory=dict)  # The workers that have fallen silent.
    answering: Set[int] = frozenset()  # Generations whose batches are coming back...
    idle: Set[int] = frozenset()  # ...and those of them that hold no sequence.
    limping: Set[Peer] = frozenset()  # Stages that work, but have long been far too slow.
