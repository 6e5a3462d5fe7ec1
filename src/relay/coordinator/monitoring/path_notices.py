"""What `relay status` says of pairs that are forwarded or cannot talk, and of clocks that are wrong."""

from collections.abc import Container, Iterator, Sequence
from datetime import timedelta

from relay.cluster.plan import Forwarded, Peer, View

MOST_NOTICES = 12


def path_notices(view: View, me: Peer, forwarded: Sequence[Forwarded], unheard: Container[Peer]) -> list[str]:
    """`forwarded` and `unheard` are this gateway's own."""
    lines = [*_clocks(view), *_silences(view, me, unheard), *_forwardings(view, me, forwarded)]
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


def _forwardings(view: View, me: Peer, ours: Sequence[Forwarded]) -> Iterator[str]:
    by_name = {name: member.forwarded for name, member in view.members.items()} | {me.name: ours}
    for name, links in sorted(by_name.items()):
        for link in links:
            yield (
                f"{name} > {link.to.name} goes through {link.via} ({link.round_trip_ms} ms round): "
                f"{link.to.address} is cut off from it, far slower, or closed."
            )
