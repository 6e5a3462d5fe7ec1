"""Whose fingerprint is the cluster's, when gateways differ. No I/O.

It is that of most gateways, whichever registered first. A gateway's record is its ballot. One that meets
another fingerprint also leaves a ballot that outlasts its refusal, so that those who agree can be counted
though each is turned away alone. Workers have no say.
"""

from collections import Counter
from collections.abc import Container

from relay.control import keys
from relay.control.etcd.bodies import Snapshot
from relay.control.fingerprint import differences, workers_share
from relay.control.keys import Registration


def rivals(ours: Registration, snapshot: Snapshot) -> list[Registration]:
    """The registered gateways that differ from us."""
    return [
        each
        for each in _other_gateways(ours, snapshot)
        if differences(ours.member.fingerprint, [each.member.fingerprint])
    ]


def objections(ours: Registration, snapshot: Snapshot, removed: Container[str]) -> list[str]:
    """Why this node may not be in the cluster, as `differences` words it. Empty if it may."""
    gateways, fingerprint = _other_gateways(ours, snapshot), ours.member.fingerprint
    if ours.member.role == "worker" or not rivals(ours, snapshot):
        return differences(fingerprint, [each.member.fingerprint for each in gateways])
    gateways.append(ours)
    ballots = keys.ballots(snapshot) | {each.member.peer.name: each.member.fingerprint for each in gateways}
    votes = Counter(ballot for name, ballot in ballots.items() if name not in removed)
    view = keys.view_of(snapshot)
    staged = {member.fingerprint for member in view.members.values() if view.generation_of(member.peer)}

    def standing(gateway: Registration) -> tuple[int, bool, int, str]:
        """In a tie, whoever has a ring stays. If neither has, the newcomer gets its turn to form one."""
        has_ring = workers_share(gateway.member.fingerprint) in staged
        order = -gateway.joined if has_ring else gateway.joined
        return votes[gateway.member.fingerprint], has_ring, order, gateway.member.peer.name

    return differences(fingerprint, [max(gateways, key=standing).member.fingerprint])


def _other_gateways(ours: Registration, snapshot: Snapshot) -> list[Registration]:
    gateways = (each for each in keys.registrations(snapshot) if each.member.role == "gateway")
    return [each for each in gateways if each.member.peer.name != ours.member.peer.name]
