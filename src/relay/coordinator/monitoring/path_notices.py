"""What `relay status` says of pairs that are forwarded or cannot talk, closed ports, and wrong clocks."""

from collections.abc import Container, Iterator, Mapping, Sequence
from datetime import timedelta

from relay.cluster.plan import Forwarded, Peer, View

MOST_NOTICES = 12


def path_notices(view: View, me: Peer, forwarded: Sequence[Forwarded], unheard: Container[Peer]) -> list[str]:
    """`forwarded` and `unheard` are this gateway's own."""
    links = {name: member.forwarded for name, member in view.members.items()} | {me.name: forwarded}
    lines = [*_clocks(view), *_silences(view, me, unheard), *_forwardings(links), *_closed_ports(links)]
    more = [f"...and {len(lines) - MOST_NOTICES} more such."] if len(lines) > MOST_NOTICES else []
    return lines[:MOST_NOTICES] + more


def _clocks(view: View) -> Iterator[str]:
    for name, member in sorted(view.members.items()):
        if ahead_s := member.clock_ahead_s:
            yield (
                f"The clock of {name} is {timedelta(seconds=abs(ahead_s))} "
                f"{'ahead of' if ahead_s > 0 else 'behind'} its gateway's; set whichever is wrong."
            )


def _silences(view: View, me: Peer, unheard: Container[Peer]) -> Iterator[str]:
    alive = {member.peer for member in view.members.values()}
    pairs = {(peer, me) for peer in alive if peer in unheard}
    pairs |= {(each.suspect, member.peer) for member in view.members.values() for each in member.suspicions}
    for listener, peer in sorted((listener.name, peer.name) for peer, listener in pairs if peer in alive):
        yield f"{listener} does not hear {peer}, directly or through any other node."


def _forwardings(by_name: Mapping[str, Sequence[Forwarded]]) -> Iterator[str]:
    for name, links in sorted(by_name.items()):
        for link in (each for each in links if each.is_detour):
            yield (
                f"{name} > {link.to.name} goes through {link.via} ({link.round_trip_ms} ms round): "
                f"{link.to.address} is cut off from it, far slower, or closed."
            )


def _closed_ports(by_name: Mapping[str, Sequence[Forwarded]]) -> Iterator[str]:
    closed = {
        (link.via, link.to.address) for links in by_name.values() for link in links if not link.is_detour
    }
    for name, address in sorted(closed):
        yield f"The port of {name} ({address}) is closed to some nodes, so it connects to them instead."
