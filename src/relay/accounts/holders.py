"""Which gateways hold each usage log. That follows from its name and the roster, so nobody has to be told.

A usage log's name begins with its *owner*, the gateway whose coordinator wrote it. All of one owner's usage
logs have the same holders: itself while it is in the cluster, and then the gateways that it would turn to, a
site at a time.
"""

import secrets
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from relay.cluster.roster import Roster

COPIES = 3


def new_usage_log(owner: str) -> str:
    return f"{owner}/{secrets.token_hex(8)}"


def owner_of(usage_log: str) -> str:
    return usage_log.partition("/")[0]


def by_owner(versions: Mapping[str, int]) -> dict[str, dict[str, int]]:
    usage_logs: dict[str, dict[str, int]] = {}
    for usage_log, version in versions.items():
        usage_logs.setdefault(owner_of(usage_log), {})[usage_log] = version
    return usage_logs


def holders_of(owner: str, roster: Roster, without: Collection[str] = ()) -> list[str]:
    """Others stand in for the gateways that are left out."""
    return list(replace(roster, removed=roster.removed.union(without)).gateways_for(owner))[:COPIES]


def covers(later: Mapping[str, int], earlier: Mapping[str, int]) -> bool:
    """Whether the first has each usage log of the second, at that version or beyond."""
    return all(later.get(usage_log, 0) >= version for usage_log, version in earlier.items())


def newest(copies: Collection[Mapping[str, int]]) -> dict[str, int]:
    """The latest version of each usage log that any of them has."""
    versions: dict[str, int] = {}
    for each in copies:
        for usage_log, version in each.items():
            versions[usage_log] = max(version, versions.get(usage_log, 0))
    return versions
