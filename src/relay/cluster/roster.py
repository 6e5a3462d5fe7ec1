"""Who belongs to a cluster. Every gateway keeps a copy on disk, and every worker an encrypted one.

It is not in etcd, because it is what etcd is rebuilt from, and the only record that cannot be recomputed.
It is a CRDT: merging never loses a removal or a revocation, in whatever order copies meet.
So an old disk cannot let a machine back in, and one surviving copy is enough.
The API keys are kept and shared beside it, as a `Keyring`.
"""

import hashlib
from collections import Counter
from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import chain

from msgspec import Struct, field
from msgspec.structs import replace

from relay.cluster.catalog import Catalog
from relay.cluster.merging import canonical, greatest

GATEWAY_SUFFIX, FRONT_SUFFIX = "-gateway", "-front"


class Gateway(Struct, frozen=True, order=True, omit_defaults=True):
    stamp: int  # Of two records of one thing, that with the higher stamp is the later.
    address: str  # HOST:PORT of its control server.
    peer_url: str  # Of its member of etcd.
    coordinator: str = field(name="core", default="")  # HOST:PORT, for fronts. "core" is its stored name.
    has_worker: bool = True


class EtcdChoice(Struct, frozen=True, order=True, omit_defaults=True):
    stamp: int = 0  # Of the cluster spec that came with it.
    urls: tuple[str, ...] = ()  # The operator's own etcd, if any.
    credentials: tuple[bytes, ...] = ()  # For that: an authority, a certificate and a key, or none.


class Statement(Struct, frozen=True, order=True, array_like=True, forbid_unknown_fields=True):
    """A gateway's or a front's last word on its usage. See `accounts.gaps`."""

    stamp: int = 0
    since: str = ""  # Any usage of an earlier day is saved, in the versions that `Roster.usage_logs` gives.
    has_stopped: bool = False  # So is all the rest, and it serves no more.
    life: int = 0  # The stamp of the gateway's record. A front has none.


class Written(Struct, frozen=True, order=True, array_like=True, forbid_unknown_fields=True):
    """How far a usage log is known to have got, and the days that it may have usage of."""

    version: int
    since: str
    until: str


class Roster(Struct, frozen=True, omit_defaults=True):
    machines: dict[str, str] = {}  # The digest of each one's public key, by name.
    gateways: dict[str, Gateway] = {}  # By their machines' names. See `current_gateways`.
    removed: frozenset[str] = frozenset()  # Machines. A name is never used again.
    revoked: frozenset[str] = frozenset()  # Tokens' ids.
    etcd_stamp: int = 0  # Of the last time that etcd was started afresh.
    demands_keys: bool = False  # It has had an API key, or one of its gateways a file of them.
    addresses_used: frozenset[tuple[str, str]] = frozenset()  # Each gateway's name, with any that it has had.
    # For a gateway that lost its disk, the first record of the newcomer that took its address.
    successors: dict[str, Gateway] = {}
    etcd_choice: EtcdChoice = EtcdChoice()
    longest_context: int = 0  # That any gateway has shown. An answer that is resumed may have begun with it.
    fronts: dict[str, str] = {}  # As `machines`, for those that run only a front. They witness nothing.
    catalog: Catalog = Catalog()
    editions: frozenset[int] = frozenset()  # That its gateways have had.
    statements: dict[str, Statement] = {}  # By machine.
    usage_logs: dict[str, Written] = {}
    removed_on: dict[str, str] = {}  # The day on which each gateway or front was removed.
    # A gateway that came back on an old disk, and the first and last days that it may have lost usage of.
    restored: frozenset[tuple[str, str, str]] = frozenset()
    dropped: frozenset[tuple[str, str, str]] = (
        frozenset()
    )  # Likewise, a front that ended with unsaved counts.

    def merge(self, other: "Roster") -> "Roster":
        return Roster(
            machines=greatest(self.machines, other.machines),
            gateways=greatest(self.gateways, other.gateways),
            removed=self.removed | other.removed,
            revoked=self.revoked | other.revoked,
            etcd_stamp=max(self.etcd_stamp, other.etcd_stamp),
            demands_keys=self.demands_keys or other.demands_keys,
            addresses_used=self.addresses_used | other.addresses_used,
            successors=greatest(self.successors, other.successors),
            etcd_choice=max(self.etcd_choice, other.etcd_choice),
            longest_context=max(self.longest_context, other.longest_context),
            fronts=greatest(self.fronts, other.fronts),
            catalog=self.catalog.merge(other.catalog),
            editions=self.editions | other.editions,
            statements=greatest(self.statements, other.statements),
            usage_logs=greatest(self.usage_logs, other.usage_logs),
            removed_on=greatest(self.removed_on, other.removed_on),
            restored=self.restored | other.restored,
            dropped=self.dropped | other.dropped,
        )

    def digest(self) -> bytes:
        return hashlib.sha256(canonical(self)).digest()

    def name_of(self, key_digest: str) -> str | None:
        everyone = chain(self.fronts.items(), self.machines.items())
        return next((name for name, known in everyone if known == key_digest), None)

    @property
    def commanded(self) -> "Roster":
        """Less the gateways' own records: one that hears of a gateway from a command is behind again."""
        return replace(self, gateways={}, successors={})

    @property
    def everyone(self) -> set[str]:
        """The removed too."""
        return {*self.machines, *self.gateways, *self.fronts}

    @property
    def workers(self) -> set[str]:
        """The machines that run one."""
        without = {name for name, each in self.gateways.items() if not each.has_worker}
        return self.machines.keys() - self.removed - without

    @property
    def current_gateways(self) -> dict[str, Gateway]:
        """Those that are awaited and counted. Not those removed, nor one that a newcomer has succeeded."""
        names = sorted(self.gateways.keys() - self.removed)
        return {name: self.gateways[name] for name in names if not self._is_succeeded(name)}

    def are_most(self, names: Iterable[str]) -> bool:
        """Whether these include most of the gateways."""
        gateways = self.current_gateways.keys()
        return 2 * len(gateways & names) > len(gateways)

    def _is_succeeded(self, name: str) -> bool:
        """If it was only down, its next record undoes this."""
        last, successor = self.gateways[name], self.successors.get(name)
        return successor is not None and last.address == successor.address and last.stamp < successor.stamp

    @property
    def reachable_gateways(self) -> dict[str, Gateway]:
        """Those that can be called. One that is down has no address, once another has restarted at its."""
        holders = self.holders.values()
        return {name: each for name, each in self.current_gateways.items() if name in holders}

    @property
    def holders(self) -> dict[str, str]:
        """Who last took each address."""
        oldest_first = sorted(self.gateways.items(), key=lambda entry: (entry[1], entry[0]))
        return {gateway.address: name for name, gateway in oldest_first}

    def announcement(
        self,
        name: str,
        address: str,
        peer_url: str,
        now_s: float,
        coordinator: str = "",
        *,
        has_worker: bool = True,
    ) -> "Roster":
        """What the gateway that has this roster adds to it, to say where it is."""
        last = max((each.stamp for each in self.gateways.values()), default=0)
        record, successors = Gateway(next_stamp(last, now_s), address, peer_url, coordinator, has_worker), {}
        if name not in self.gateways and address in self.holders:
            successors[self.holders[address]] = record
        used = frozenset({(name, address)})
        return Roster(gateways={name: record}, addresses_used=used, successors=successors)

    def homecoming(self, name: str) -> "Roster":
        """What a gateway adds once it is level, if it is back where a newcomer had taken its place.

        It succeeds that stand-in in turn. No sooner: the stand-in may be alone in knowing of a deletion.
        And it succeeds none that came from another address, and so is only down.
        """
        ours, first = self.gateways.get(name), self.successors.get(name)
        if ours is None or first is None or ours.address != first.address:
            return Roster()
        movers = {each for each, address in self.addresses_used if address != ours.address}
        stand_ins = (
            each
            for each, last in self.current_gateways.items()
            if last.address == ours.address and first <= last < ours and (last == first or each not in movers)
        )
        return Roster(successors=dict.fromkeys(stand_ins, ours))

    def addresses_for(self, machine: str) -> list[str]:
        return [each.address for each in self.gateways_for(machine).values()]

    def gateways_for(self, machine: str) -> dict[str, Gateway]:
        """The gateways in the order that it should use them: its own site's first, and then a site at a time.

        So the first few are never lost together. Each machine has its own order, which spreads the load.
        """
        gateways, taken, turns = self.reachable_gateways, Counter[str](), {}
        for name in sorted(gateways, key=lambda name: (name != machine, _draw(machine, name))):
            turns[name] = taken[site_of(name)], site_of(name) != site_of(machine)
            taken[site_of(name)] += 1
        return {name: gateways[name] for name in sorted(turns, key=turns.__getitem__)}


@lru_cache(1)
def nodes_of(machines: frozenset[str]) -> frozenset[str]:
    """The names in their certificates."""
    return frozenset(name + suffix for name in machines for suffix in ("", GATEWAY_SUFFIX, FRONT_SUFFIX))


def rumour_of(gateways: Mapping[str, str]) -> Roster:
    """That there are gateways of these names and addresses. Any record of their own outranks it."""
    return Roster(gateways={name: Gateway(0, at, f"https://{at}") for name, at in gateways.items()})


def machine_of(node: str) -> str:
    """A machine's worker bears its name, and its coordinator and its front that name with a suffix."""
    return node.removesuffix(GATEWAY_SUFFIX).removesuffix(FRONT_SUFFIX)


def site_of(name: str) -> str:
    return name.rpartition("-")[0]


def _draw(machine: str, gateway: str) -> bytes:
    return hashlib.blake2b(f"{machine} {gateway}".encode(), digest_size=8).digest()


def next_stamp(last: int, now_s: float) -> int:
    """The time in milliseconds, unless the clock that made `last` was ahead of ours."""
    return max(last + 1, int(now_s * 1000))
