"""A page of usage as Relay 0.5 reads it."""

from typing import NamedTuple

import msgspec

from relay.gateway.accounts.database import Database
from relay.gateway.accounts.pages import Books, Page
from relay.gateway.accounts.tabs import Caller
from relay.gateway.accounts.totals import Counts, Heading

ACME = Caller("acme", None, "toy", "")


class OldRow(NamedTuple):
    heading: Heading
    counts: Counts
    line: str
    digest: str
    resumed_tokens: int
    is_open: bool
    is_complete: bool


class OldPage(msgspec.Struct):
    """All that a gateway of Relay 0.5 reads, keeps and passes on."""

    book: str
    after: int
    version: int
    rows: list[tuple[int, OldRow]]


def plain_pages(database: Database) -> list[Page]:
    """Its books, once they have passed through a gateway of Relay 0.5."""
    kept = msgspec.json.decode(msgspec.json.encode(database.pages_for(Books({}))), type=list[OldPage])
    return msgspec.json.decode(msgspec.json.encode(kept), type=list[Page])
