"""The cluster's live settings, as a CRDT in which the latest choice of each wins. No I/O.

`relay config set` chooses one, and so does `relay serve` when its flag has changed since its last start. So
a reboot never undoes a command.
"""

import math
from collections.abc import Mapping
from dataclasses import asdict

from msgspec import Struct

from relay.control.joining.merging import Stamped, greatest
from relay.errors import UserError
from relay.options import LiveOptions

DEFAULTS: Mapping[str, float] = asdict(LiveOptions())
MOST = 1e9  # It stands for infinity, which JSON lacks.


class Settings(Struct, frozen=True, omit_defaults=True):
    """By the names of `LiveOptions`' fields. Those of a later release are kept and passed on."""

    chosen: dict[str, Stamped] = {}
    flags: dict[str, Stamped] = {}  # As `relay serve` last had them.

    def merge(self, other: "Settings") -> "Settings":
        return Settings(greatest(self.chosen, other.chosen), greatest(self.flags, other.flags))

    @property
    def version(self) -> int:
        """Any merge that changes a setting raises it."""
        return sum(each.stamp for each in self.chosen.values())

    @property
    def options(self) -> LiveOptions:
        return LiveOptions(**{name: each.value for name, each in self.chosen.items() if name in DEFAULTS})

    def choose(self, values: Mapping[str, float], now_ms: int) -> "Settings":
        """This and the next return a change, to be merged. It wins even if an earlier clock was ahead."""
        if unusable := [name for name, value in values.items() if math.isnan(value)]:
            raise UserError(f"{unusable[0].replace('_', '-')} must be a number")
        stamp = max([now_ms, *(each.stamp + 1 for each in self.chosen.values())])
        return Settings({name: Stamped(stamp, float(min(value, MOST))) for name, value in values.items()})

    def serve_with(self, options: LiveOptions, now_ms: int) -> "Settings":
        last = {**DEFAULTS, **{name: each.value for name, each in self.flags.items()}}
        changed = {name: value for name in DEFAULTS if (value := getattr(options, name)) != last[name]}
        chosen = self.choose(changed, now_ms).chosen
        return Settings(chosen, flags=chosen)
