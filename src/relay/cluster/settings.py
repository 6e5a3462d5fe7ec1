"""The cluster's live settings, and the notes from which `relay serve` tells what it may set. No I/O.

Both are CRDTs in which the latest entry under each name wins. A gateway keeps and passes on the names that
it does not know, so a release may add kinds of notes while the last one still runs beside it.
"""

import math
from collections.abc import Container, Iterable, Mapping
from dataclasses import asdict

from msgspec import Struct, field

from relay.cluster.merging import Stamped, greatest
from relay.errors import UserError
from relay.options import LiveOptions

DEFAULTS: Mapping[str, float] = asdict(LiveOptions())
MOST = 1e9  # It stands for infinity, which JSON lacks.
LONG_AGO = 1  # A stamp before any command's.
_AWAITS = "awaits "  # Followed by a pool's id, and then the name that an entry gets once that pool opens.


class Settings(Struct, frozen=True, omit_defaults=True):
    chosen: dict[str, Stamped] = {}  # By the names of `LiveOptions`' fields.
    # See `precedence` and `recipes` in `control.changes`. "flags" is its stored name.
    notes: dict[str, Stamped] = field(default={}, name="flags")

    def merge(self, other: "Settings") -> "Settings":
        return Settings(greatest(self.chosen, other.chosen), greatest(self.notes, other.notes))

    @property
    def version(self) -> int:
        """Any merge that changes a setting raises it."""
        return sum(each.stamp for each in self.chosen.values())

    @property
    def last_stamp(self) -> int:
        return max((each.stamp for each in (*self.chosen.values(), *self.notes.values())), default=0)

    @property
    def options(self) -> LiveOptions:
        return LiveOptions(**{name: each.value for name, each in self.chosen.items() if name in DEFAULTS})

    def stamp_of(self, note: str) -> int:
        """0 if there is no such note."""
        return self.notes[note].stamp if note in self.notes else 0

    def awaiting(self, pool: str) -> "Settings":
        """This change, but in force only once that pool has opened. So a command does all or nothing."""
        tables = self.chosen, self.notes
        return Settings(*({f"{_AWAITS}{pool} {name}": each[name] for name in each} for each in tables))

    def due(self, pools: Container[str]) -> "Settings":
        """The changes that await these pools."""

        def due_in(table: Mapping[str, Stamped]) -> dict[str, Stamped]:
            waiting = ((table[name], name.split(" ", 2)) for name in table if name.startswith(_AWAITS))
            return {name: entry for entry, (_, pool, name) in sorted(waiting) if pool in pools}

        return Settings(due_in(self.chosen), due_in(self.notes))


def choice_of(values: Mapping[str, float], stamp: int) -> Settings:
    """This and the next return a change, to be merged. Raises UserError."""
    if unusable := [name for name, value in values.items() if math.isnan(value)]:
        raise UserError(f"{unusable[0].replace('_', '-')} must be a number")
    return Settings({name: Stamped(stamp, float(min(value, MOST))) for name, value in values.items()})


def check_timeouts(values: Mapping[str, object]) -> None:
    """Raises UserError for a 0, which reads as `never` and would mean `at once`."""
    if zero := [name for name in ("stall_s", "suspect_after_s") if values.get(name) == 0]:
        raise UserError(f"{zero[0].replace('_', '-')} must be more than 0; for no limit, give inf")


def noting(notes: Iterable[str], stamp: int) -> Settings:
    return Settings(notes=dict.fromkeys(notes, Stamped(stamp, 0.0)))
