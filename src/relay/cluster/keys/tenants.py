"""What an operator has set for each tenant, and the bodies of `/admin/tenants`. No I/O.

The settings lie in the keyring's shards, and so are kept and shared as keys are. Each has its own stamp, and
the later holds. So two gateways that change different settings of one tenant while apart lose neither.
"""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

from relay.cluster.merging import Stamped, greatest
from relay.errors import UserError

MIN_WEIGHT, MAX_WEIGHT = 0.001, 1000
MAX_LIMIT = 10**12

SettingName = Literal["weight", "max_streams", "tokens_per_minute"]


Settings = dict[SettingName, Stamped]


class Tenant(Struct, frozen=True, gc=False):
    name: str
    weight: float = 1
    max_streams: int | None = None
    tokens_per_minute: int | None = None

    @classmethod
    def of(cls, name: str, settings: Settings) -> "Tenant":
        values = {setting: each.value for setting, each in settings.items()}
        streams, tokens = int(values.get("max_streams", 0)), int(values.get("tokens_per_minute", 0))
        return cls(name, values.get("weight", 1), streams or None, tokens or None)

    @property
    def is_limited(self) -> bool:
        return bool(self.max_streams or self.tokens_per_minute)


class SetTenant(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """What is left out stays as it is. A limit of zero is no limit."""

    name: str
    weight: float | None = None
    max_streams: int | None = None
    tokens_per_minute: int | None = None

    def check(self) -> None:
        """Raises UserError."""
        if not self.settings(0):
            raise UserError("say what to set: a weight, the most streams, or tokens a minute")
        if self.weight is not None and not MIN_WEIGHT <= self.weight <= MAX_WEIGHT:
            raise UserError(f"a weight is from {MIN_WEIGHT} to {MAX_WEIGHT}")
        if not all(0 <= (limit or 0) <= MAX_LIMIT for limit in (self.max_streams, self.tokens_per_minute)):
            raise UserError(f"a limit is from 1 to {MAX_LIMIT:,}, or 0 for none")

    def settings(self, stamp: int) -> Settings:
        given: dict[SettingName, float | None] = {
            "weight": self.weight,
            "max_streams": self.max_streams,
            "tokens_per_minute": self.tokens_per_minute,
        }
        return {name: Stamped(stamp, float(value)) for name, value in given.items() if value is not None}


def merge_settings(ours: Mapping[str, Settings], theirs: Mapping[str, Settings]) -> dict[str, Settings]:
    return {**ours, **{tenant: greatest(ours.get(tenant, {}), each) for tenant, each in theirs.items()}}
