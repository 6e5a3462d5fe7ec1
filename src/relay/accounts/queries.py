"""What the accounts can be asked."""

from datetime import date
from typing import Annotated

from msgspec import Meta, Struct

from relay.accounts.totals import Scope


class UsageQuery(Struct, frozen=True, forbid_unknown_fields=True):
    tenant: str | None = None
    since: date = date.min
    until: date = date.max
    by_day: bool = False


class RecordsQuery(Struct, frozen=True, forbid_unknown_fields=True):
    id: str | None = None
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100


class SubtotalQuery(Struct, frozen=True):
    usage_logs: list[str]
    scope: Scope
