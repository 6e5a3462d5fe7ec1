"""What the accounts can be asked."""

from datetime import date
from typing import Annotated

from msgspec import Meta, Struct

from relay.accounts.totals import Gap, Scope


class UsageQuery(Struct, frozen=True, forbid_unknown_fields=True):
    tenant: str | None = None
    since: date = date.min
    until: date = date.max
    by_day: bool = False


class Totalling(Struct, frozen=True):
    """A query, as an agent passes it to its accounts process."""

    query: UsageQuery
    gaps: list[Gap]  # Those of the fronts, which only agents hear from.


class RecordsQuery(Struct, frozen=True, forbid_unknown_fields=True):
    id: str | None = None
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100


class SubtotalQuery(Struct, frozen=True):
    usage_logs: list[str]
    scope: Scope
