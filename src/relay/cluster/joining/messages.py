"""What agents send to a gateway's control server, and what it answers: JSON over HTTPS."""

import hashlib
from dataclasses import asdict
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import replace

from relay.cluster.catalog import TOKENS_DIGITS, PoolId, SpecId
from relay.cluster.catching_up import Standing
from relay.cluster.joining.manifest import File
from relay.cluster.keys.keyring import SHARD_DIGITS, Offer
from relay.cluster.protocols import EDITION, UNSTATED, Protocols
from relay.cluster.roster import Roster
from relay.options import SITE_PATTERN, LiveOptions, ServingOptions
from relay.system.disk import NAME_PATTERN
from relay.transport.tls import Role

ACCESS_HELD_S = 1.0  # The longest that a control server keeps a gateway waiting for a change of `Access`.
POLL_HELD_S = 3.0  # Likewise a worker's machine, for a `ClusterUpdate`.

DECIDING_TOKENS = (
    "model",
    "chat_template",
    "quantize",
    "kv_cache_dtype",
    "max_model_len",
    "override_generation_config",
)

ROSTER = "roster"  # The name of that part of an encrypted copy. The others bear the names of shards.

PartName = Annotated[str, Meta(pattern=rf"\A({ROSTER}|[0-9a-f]{{{SHARD_DIGITS}}})\Z")]
FileName = Annotated[str, Meta(pattern=NAME_PATTERN)]


class JoinRequest(Struct, frozen=True):
    """Asks for a certificate. A machine that is already on the roster needs no token."""

    request: bytes  # A certificate signing request, which proves that the sender has the key.
    token: str | None = None
    role: Role = "worker"  # With a token. A renewal is of the role that it had.
    site: Annotated[str, Meta(pattern=SITE_PATTERN)] | None = None
    hostname: Annotated[str, Meta(pattern=SITE_PATTERN)] = "site"  # The site, if there is no better.
    address: str = ""  # Where it is listening, if it is to be called back.
    protocols: Protocols = UNSTATED
    certificate: bytes = b""  # Its last, even if that has expired, for a gateway that has forgotten it.


class JoinResponse(Struct, frozen=True):
    name: str
    certificate: bytes
    authority: bytes
    gateways: list[str]  # Their control servers' addresses.
    secrets: dict[FileName, bytes] = {}  # For a gateway only: the certificate authorities' files.
    roster: Roster | None = None  # Likewise.


class Layout(Struct, frozen=True):
    stages: int
    rings: int | None
    sites: tuple[str, ...]
    port: int  # Of the API.
    etcd: tuple[str, ...]  # The operator's own, if any.


class ClusterSpec(Struct, frozen=True):
    """What a pool serves, and how. One gateway writes it, and the other machines copy it."""

    stamp: int  # Of this revision. A later one may have another drafter, which a running worker picks up.
    model: FileName  # A file, or a folder of files.
    digests: dict[str, str]  # Of its tensors, which name the model on a machine that lacks most of them.
    files: dict[FileName, File]
    drafter: FileName  # It may not be among the files yet.
    options: dict[str, Any]  # The fields of `ServingOptions`, but for files and defaults.
    file_options: dict[str, FileName]
    layout: Layout
    id: SpecId = ""  # Empty until it is `identified`.

    @property
    def lasting_files(self) -> dict[str, File]:
        """Those that every revision has."""
        return {name: file for name, file in self.files.items() if name != self.drafter}

    def only_drafts(self, name: str) -> bool:
        """Whether that file decides no token, so that a machine can do without it."""
        return name == self.drafter or name.partition("/")[0] not in DECIDING_TOKENS

    def identified(self) -> "ClusterSpec":
        """With the id that stands for all that running nodes could not take up."""
        defaults, live, layout = asdict(ServingOptions()), asdict(LiveOptions()), self.layout
        given = {name: value for name, value in self.options.items() if value != defaults.get(name)}
        options = {name: value for name, value in given.items() if name not in live}
        files = self.lasting_files
        fixed = self.model, files, options, self.file_options, layout.stages, layout.rings, layout.sites
        of_tokens = (
            {name: file for name, file in files.items() if not self.only_drafts(name)},
            {name: value for name, value in options.items() if name in DECIDING_TOKENS},
        )
        id = (_digest(of_tokens)[:TOKENS_DIGITS] + _digest(fixed))[:16]
        return replace(self, id=id, options=given)  # An older build would refuse a new option, even unused.

    def for_a_front(self) -> "ClusterSpec":
        """With no drafter of any kind, since their files are weights throughout."""
        options = {option: name for option, name in self.file_options.items() if option == "chat_template"}
        wanted = (name for name in self.files if name.startswith("model/") or name in options.values())
        files = {name: self.files[name].without_other_weights() for name in wanted if name != self.drafter}
        return replace(self, files=files, file_options=options, layout=replace(self.layout, etcd=()))


def _digest(value: object) -> str:
    return hashlib.sha256(msgspec.json.encode(value, order="sorted")).hexdigest()


class SpecSource(Struct, frozen=True, order=True):
    stamp: int  # Of a spec's latest revision...
    address: str  # ...and a gateway that has it.


class PoolDuty(Struct, frozen=True, omit_defaults=True):
    """As `PoolConfig`, less what only the machine itself knows."""

    id: PoolId
    spec: SpecId
    names: tuple[str, ...] = ()
    coordinators: tuple[str, ...] = ()
    is_held: bool = False
    machines: int = 0
    departed: tuple[str, ...] = ()
    refusal: str = ""  # Why its names must not be served.


class Duties(Struct, frozen=True):
    """The pools that concern one machine."""

    version: int = 0  # The catalog's.
    is_synced: bool = False  # Otherwise the gateway may not know of every pool.
    own_pool: PoolId | None = None  # Its worker's.
    pools: tuple[PoolDuty, ...] = ()
    sources: dict[SpecId, SpecSource] = {}
    settings: LiveOptions = LiveOptions()
    times_assigned: int = 0
    streams_follow: bool = False  # Those of the pool that its worker is leaving can go on in `own_pool`.
    next_spec: SpecId = ""  # Of a pool that may take the only ring, so its files are fetched beforehand.
    may_go_back: bool = False  # `own_pool` may yet be given up, so the last one's files are kept.

    def is_older_than(self, other: "Duties") -> bool:
        """Of two gateways that each know something new, heed the one that knows where this machine goes."""
        return (self.times_assigned, self.version) < (other.times_assigned, other.version)


class ClusterUpdate(Struct, frozen=True):
    """What every agent polls a gateway for."""

    gateways: list[str]  # Their control servers' addresses.
    removed: list[str]  # Machines.
    problem: str | None  # Why the cluster is not serving.
    duties: Duties = Duties()
    # The digest of the encrypted copy. Empty if this gateway wants to see the caller's.
    encrypted: bytes = b""
    silent: list[str] = []  # The control servers that this one does not hear.
    edition: int = EDITION
    must_pause: bool = False  # For a machine with only a front, which is about to be removed.
    workers: int = 0  # How many machines run one, and so call as witnesses.


class EtcdState(Struct, frozen=True):
    """A gateway's member of etcd."""

    stamp: int = 0  # Of its etcd.
    has_quorum: bool = False  # It can commit.
    members: tuple[str, ...] = ()  # With a quorum, their machines' names, sorted. Learners too.
    seated: tuple[str, ...] = ()  # Likewise, those that should be members.


class Gossip(Struct, frozen=True):
    """What gateways tell each other."""

    # An empty one, if the other is known to have the same. Under this name, a build that would take our word
    # without checking our protocols cannot read it.
    roster: Roster = field(name="known")
    etcd: EtcdState = EtcdState()
    specs: dict[SpecId, int] = {}  # The stamp of each whose files it has.
    standing: Standing = Standing()
    roster_digest: bytes = b""  # Of the sender's whole roster.
    is_saved: bool = True  # That roster is on the sender's disk, and so are the keys that a command sent.
    keys: Offer = Offer()
    edition: int = EDITION


class Encrypted(Struct, frozen=True):
    """A roster, or a shard of the keys, that only gateways can open."""

    digest: bytes = b""
    content: bytes = b""  # Left out until the digests are seen to differ.


class Testimony(Struct, frozen=True):
    """A worker shows a gateway its encrypted copy, and the gateway answers with its own parts that differ."""

    whole: bytes  # The digest of all the sender's parts.
    parts: dict[PartName, Encrypted] | None = None  # Left out until the wholes are seen to differ.
    lost: tuple[SpecId, ...] = ()  # The gateway asks for these to be handed back.


class HandedBack(Struct, frozen=True):
    """A worker's copy of a spec, and of those of its files that decide tokens and are no weights."""

    spec: ClusterSpec
    contents: dict[FileName, bytes]


class Access(Struct, frozen=True):
    """What an agent tells its own gateway. The gateway asks with the last, and the hashes that it has."""

    problem: str | None  # Why it may answer nobody.
    demands_keys: bool = True
    longest_context: int = 0  # As in the roster.
    stray_file: str | None = None  # An `api-keys` in the state folder, which Relay does not read.
    keys: Offer = Offer()
    salt: bytes = b""  # The same on every gateway, and known to nobody else.
    # The control servers that hold tenants to their limits, by their machines' names. Its own is empty.
    rate_limiters: dict[str, str] = {}
    removed: frozenset[str] = frozenset()  # Machines.


class EtcdRejoin(Struct, frozen=True):
    """Asks that a member of etcd be forgotten, and a learner added in its place."""

    name: str
    peer_url: str
