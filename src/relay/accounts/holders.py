"""Which gateways hold each book. It follows from the book's name and the roster, so nobody has to be told.

A book's name begins with its *owner*, the gateway whose coordinator wrote it. All of one owner's books have
the same holders: itself while it is in the cluster, and then the gateways that it would turn to, a site at a
time.
"""

import secrets
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from relay.cluster.roster import Roster, site_of

COPIES = 3


def new_book(owner: str) -> str:
    return f"{owner}/{secrets.token_hex(8)}"


def owner_of(book: str) -> str:
    return book.partition("/")[0]


def by_owner(versions: Mapping[str, int]) -> dict[str, dict[str, int]]:
    books: dict[str, dict[str, int]] = {}
    for book, version in versions.items():
        books.setdefault(owner_of(book), {})[book] = version
    return books


def holders_of(owner: str, roster: Roster, without: Collection[str] = ()) -> list[str]:
    """Others stand in for the gateways that are left out."""
    return list(replace(roster, removed=roster.removed.union(without)).gateways_for(owner))[:COPIES]


def may_be_all_holders(names: Collection[str], roster: Roster) -> bool:
    """Whether some book may be on these gateways and no other."""
    sites = {site_of(name) for name in roster.current_gateways}
    return len(names) >= COPIES and len({site_of(name) for name in names}) >= min(COPIES, len(sites))


def covers(later: Mapping[str, int], earlier: Mapping[str, int]) -> bool:
    """Whether the first has each book of the second, at that version or beyond."""
    return all(later.get(book, 0) >= version for book, version in earlier.items())


def newest(copies: Collection[Mapping[str, int]]) -> dict[str, int]:
    """The latest version of each book that any of them has."""
    versions: dict[str, int] = {}
    for each in copies:
        for book, version in each.items():
            versions[book] = max(version, versions.get(book, 0))
    return versions
