"""What an operator is told when a machine's disk has been cloned, and its identity with it."""

from collections.abc import Iterable

from relay.cluster.plan import Peer


def about_namesakes(name: str, peers: Iterable[Peer]) -> str:
    addresses = " and ".join(sorted(peer.address for peer in peers if peer.name == name))
    return (
        f"Two machines run under the same name, {name}, at {addresses}, so only the later one is used. "
        "One has a copy of the other's state folder: stop it, and join it anew with an empty --state-dir."
    )
