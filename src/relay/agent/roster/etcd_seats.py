"""Which gateways run a member of etcd. No I/O.

Every member costs the leader a heartbeat and a copy of each write, and they join one at a time. So there are
five *seats*, and the other gateways pass their nodes' calls on to a gateway that has one.
"""

from collections import Counter
from collections.abc import Collection, Container
from typing import NamedTuple

from relay.cluster.roster import site_of

SEATS = 5


class _Drawbacks(NamedTuple):
    """What counts against a gateway, gravest first."""

    is_absent: bool
    ahead_in_its_site: int
    is_no_member: bool
    name: str


def seated(gateways: Collection[str], members: Container[str], absent: Container[str]) -> tuple[str, ...]:
    """A member keeps its seat, unless it has long been absent, or another would add a site."""
    taken, drawbacks = Counter[str](), []
    for is_absent, is_no_member, name in sorted((n in absent, n not in members, n) for n in gateways):
        drawbacks.append(_Drawbacks(is_absent, taken[site_of(name)], is_no_member, name))
        taken[site_of(name)] += 1
    return tuple(sorted(each.name for each in sorted(drawbacks)[:SEATS]))
