"""How busy a pool is, in the few figures by which a front chooses between cells."""

from collections.abc import Iterable
from statistics import median

from msgspec import Struct

from relay.fields import Count, Id, Seconds
from relay.placement.record import Record, Ring


class PoolLoad(Struct, frozen=True, array_like=True):
    rings: Count = 0  # That take requests.
    streams: Id = 0  # Every gateway's on those, and those that wait at this one.
    wait_s: Seconds = 0  # More streams than there are rings have waited this long for a place.
    row_s: Seconds = 0  # What a token of a prompt costs a ring.

    @classmethod
    def of(cls, rings: Iterable[Ring], unplaced: Iterable[Record], now_s: float) -> "PoolLoad":
        """A few may wait for reasons of their own, such as for the ring that has their pages."""
        taking = [ring.candidate() for ring in rings if ring.is_open]
        waits_s = sorted((max(now_s - each.deadline.from_s, 0) for each in unplaced), reverse=True)
        return cls(
            rings=len(taking),
            streams=sum(ring.status.sequences + ring.unreported for ring in taking) + len(waits_s),
            wait_s=max(waits_s[len(taking) :], default=0),
            row_s=median([ring.row_s for ring in taking] or [0]),
        )
