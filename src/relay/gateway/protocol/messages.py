"""The messages between a front and a coordinator. A frame is a MessagePack list of them.

A coordinator trusts a front with nothing, so whatever is done for a client comes with that client's key, or
with a coordinator's `Grant`. A ticket names one try of one stream or question, and is never used again, so a
late message can only be ignored. Between editions, only `Hello` and `Standing` pass.
"""

from collections.abc import Sequence
from typing import Annotated, Literal

from msgspec import Meta, Struct

from relay.backend.interface import Logprobs
from relay.cluster.protocols import SPOKEN, Protocols
from relay.fields import Count, Id, Seconds, Text, Tokens
from relay.gateway.protocol.bills import Label, Line, Summary
from relay.gateway.protocol.grants import Grant
from relay.options import SITE_PATTERN
from relay.placement.pool_load import PoolLoad
from relay.placement.terms import Reason
from relay.ring.messages import Job, TraceEvent

PART_BYTES = 256 * 2**10  # A longer body goes in several messages, so that tokens can pass between them.
NOBODY = ""  # The tenant of whoever asks for /health with no valid key.

FromHead = Annotated[str, Meta(max_length=2**16)]  # A front takes no request with so long a head.
Keys = Annotated[tuple[FromHead, ...], Meta(max_length=2)]  # A request has two headers that may hold one.
Method = Literal["GET", "POST", "PUT", "DELETE"]


class _Message(Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


class Hello(_Message, frozen=True):
    """A front says this first, and again as its heartbeat."""

    fingerprint: Text
    site: Annotated[str, Meta(pattern=SITE_PATTERN)]  # Operators are shown these two.
    url: Annotated[str, Meta(pattern=r"\Ahttps?://([\w.-]{1,255}|\[[0-9A-Fa-f.]*:[\w:.%]{1,60}\]):\d{1,5}\Z")]
    pid: Count
    demands_keys: bool  # Even if the cluster has never had one.
    is_stopping: bool = False
    is_drained: bool = False  # It has no stream for this pool, and will have none.
    pool: Text = ""  # That this link is for.
    is_named: bool = True  # The front gives that pool new requests.
    protocols: Protocols = SPOKEN


class Standing(_Message, frozen=True):
    """A coordinator says this first, and again as its heartbeat."""

    fingerprint: Text
    keys_file: bytes = b""  # Stands for what its --api-keys lists. Empty if it takes the cluster's keys.
    hears_us: bool = True  # A link may be cut in one direction only.
    is_synced: bool = True  # With its cluster's keys. Otherwise it answers nobody.
    is_ready: bool = True  # It would take a request.
    hears_a_ring: bool = True
    is_retired: bool = False  # By `relay drain`, which is meant for the front on its machine too.
    rings: Count = 0
    cache_slots: tuple[Id, ...] = ()  # Of each ring that sets the context.
    regrown_slots: Id = 0  # The largest KV cache that a short ring will have, once its machines are back.
    is_emulated: bool = False
    load: PoolLoad = PoolLoad()
    protocols: Protocols = SPOKEN
    down_s: Seconds = 0  # How long none of its rings has taken requests, or been loading.
    is_named: bool = True  # By its own node config, this pool gets new requests.
    is_late: bool = False  # Its event loop has more work than time.
    removed: tuple[str, ...] = ()  # Nodes that are out of the cluster. Each is named once on a link.


class Start(_Message, frozen=True, forbid_unknown_fields=True):
    """The coordinator answers with `Accepted` and then `Update`s, or in their place `Ended` or `Refusal`."""

    ticket: Id
    keys: Keys
    job: Job  # Its tenant counts only where no key is demanded.
    committed: Tokens
    label: Label = Label()
    is_carried: bool = False  # The coordinator sets this itself, if the grant is good.
    silent_s: Seconds = 0  # How long its client has been waiting for a token.
    choice: Count = 0
    grant: Grant | None = None
    room_slots: Id = 0  # This and the rest are as in `Terms`.
    queued_s: Seconds | None = 0
    was_queued: bool = False
    stalled_s: Seconds = 0
    was_running: bool = False  # It counts only with a good grant.


class Told(_Message, frozen=True):
    """What clients have been sent so far, where that has changed."""

    lines: dict[Id, Line]  # Each is of a whole request, and goes by the ticket of one of its choices.


class Report(_Message, frozen=True):
    """A request's usage, or with a `summary` that it is over. The coordinator answers with `Recorded`."""

    ticket: Id
    keys: Keys
    tenant: Text  # It counts only where no key is demanded.
    label: Label
    line: Line | None = None
    summary: Summary | None = None
    sends: Count = 0  # As in `Bill`, counting this.
    grant: Grant | None = (
        None  # That of one of its streams. It says whose they are, whatever the keys now do.
    )


class Recorded(_Message, frozen=True):
    ticket: Id


class Close(_Message, frozen=True):
    """The front has finished with a stream, or has given up a question."""

    ticket: Id
    is_answered: bool = False  # It met one of its stops, and so was not abandoned.


class Taken(_Message, frozen=True):
    """The coordinator has got round to a `Start` that `was_queued`. So its front may move another stream."""

    ticket: Id


class Accepted(_Message, frozen=True):
    ticket: Id
    cached_tokens: Count
    grant: Grant | None = None
    room_slots: Id = 0
    queued_s: Seconds | None = 0


class Waited(_Message, frozen=True):
    """How long a stream has been behind others, now and then, for whichever coordinator may have it next."""

    ticket: Id
    queued_s: Seconds | None


class Update(_Message, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    ticket: Id
    offset: Count  # Of tokens[0] in the output.
    tokens: Sequence[Count]
    cached_tokens: Count = 0  # Only the first says.
    logprobs: Sequence[Logprobs] = ()
    trace: Sequence[TraceEvent] = ()
    prompt_logprobs: Sequence[Logprobs] = ()
    is_out_of_room: bool = False
    steered: Sequence[Count] = ()  # As in the ring's `Commit`.


class Ended(_Message, frozen=True):
    """The rings have refused a stream, or have failed it."""

    ticket: Id
    reason: Reason
    problem: str | None = None
    retry_after_s: float = 0


class Identify(_Message, frozen=True):
    """Whether these keys open this path. The coordinator answers with `Identity` or `Refusal`."""

    ticket: Id
    keys: Keys
    path: FromHead


class Identity(_Message, frozen=True):
    ticket: Id
    tenant: str | None  # None where no key is demanded.


class Ask(_Message, frozen=True):
    """A request that only a coordinator can answer, such as for `/status`. It gets `Answer` or `Refusal`."""

    ticket: Id
    keys: Keys
    path: FromHead
    method: Method = "GET"
    query: FromHead = ""
    body: bytes = b""
    offset: Count = 0  # Of this part, in a long body.
    has_more: bool = False


class Answer(_Message, frozen=True):
    ticket: Id
    status: Count
    content_type: str
    body: bytes
    offset: Count = 0
    has_more: bool = False


class Refusal(_Message, frozen=True):
    """As the API's error object."""

    ticket: Id
    status: Count
    code: str
    message: str
    headers: dict[str, str] = {}


ToCoordinator = Hello | Start | Close | Identify | Ask | Told | Report
ToFront = Standing | Taken | Accepted | Waited | Update | Ended | Identity | Answer | Recorded | Refusal
