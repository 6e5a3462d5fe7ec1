"""How busy a pool is, in the few figures by which a front chooses between cells."""

from collections.abc import Iterable, Sequence
from statistics import median

from msgspec import Struct

from relay.fields import Count, Id, Seconds
from relay.placement.record import Record, Ring


class PoolLoad(Struct, frozen=True, array_like=True):
    rings: Count = 0  # That take requests.
    streams: Id = 0  # Every gateway's on those, and those that wait at this one.
    wait_s: Seconds = 0  # More streams than there are rings have waited this long for a place.
    row_s: Seconds = 0  # What a token of a prompt costs a ring.
    gap_s: Seconds = 0  # As `wait_s`, among streams that were running. They wait behind no others.

    def wait_for(self, *, is_running: bool) -> float:
        return self.gap_s if is_running else self.wait_s

    @classmethod
    def of(cls, rings: Iterable[Ring], unplaced: Sequence[Record], now_s: float) -> "PoolLoad":
        """A few may wait for reasons of their own, such as for the ring that has their pages."""
        taking = [ring.candidate() for ring in rings if ring.is_open]

        def wait_s(records: Iterable[Record]) -> float:
            since_s = sorted(each.deadline.from_s for each in records)[len(taking) :]
            return max(now_s - since_s[0], 0) if since_s else 0

        return cls(
            rings=len(taking),
            streams=sum(ring.status.sequences + ring.unreported for ring in taking) + len(unplaced),
            wait_s=wait_s(unplaced),
            row_s=median([ring.row_s for ring in taking] or [0]),
            gap_s=wait_s(each for each in unplaced if each.was_running or each.last),
        )
