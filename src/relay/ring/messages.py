"""The messages between stages, and between a ring's first stage and a gateway.

A `Batch` carries windows from stage to stage, and `Verdicts` close the ring. A gateway sends `Submit` and
`Cancel`, and gets `Admission` and `Commits`. Windows and verdicts themselves are in
`relay.speculation.windows`, and the wire format is in `relay.control.wire`.

Types and ranges are checked as a frame is decoded. The receiver checks the rest, in `checks`.
Whatever decides a token forbids unknown fields: see `relay.cluster.protocols`.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from relay.backend.interface import Logprobs, Sampling
from relay.fields import Count, Id, PageKeys, Seconds, Share, Tokens
from relay.speculation.windows import Halt, Verdict, Verified, Window
from relay.store.copies import Backup


class ProtocolError(Exception):
    """A peer sent what no correct peer sends."""


class Gap(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A stage has missed rows that a window builds on. It does hold the first `held` committed rows."""

    sequence: Id
    epoch: Count
    held: Count
    is_loading: bool = False  # It is reading more from its disk, so the sequence should wait.


class Fetch(Struct, frozen=True, array_like=True):
    """A sequence is waiting for stored pages. Every stage is to begin loading its own."""

    sequence: Id
    limit_slots: Count
    keys: PageKeys


class Ending(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A sequence has ended on accepted drafts, which no window will now put in place or give their keys."""

    sequence: Id
    epoch: Count  # Whose slots these are.
    length: Count  # How many committed rows have been run.
    moved: tuple[
        Count, ...
    ]  # As in `Window.rollback`: the slots of the last of them, if those are out of place.
    keys_from: Count
    keys: PageKeys


class LiveSequences(Struct, frozen=True, array_like=True):
    """Every sequence below `next_sequence` that is not in `live` has ended.

    The first stage sends this now and then, so that a lost `Batch.ended` cannot leak KV cache.
    """

    next_sequence: Id
    live: frozenset[Id]


class Cost(Struct, frozen=True, array_like=True):
    """How long a stage or a link takes over a batch: a fixed time for the step, and a time for each row."""

    step_s: Seconds
    row_s: Seconds
    far_slot_s: Seconds = 0  # Attention's extra cost to a row, for each slot of context past `NEAR_SLOTS`.
    read_slot_s: Seconds = 0  # For each slot of KV cache that a step reads, which all a window's rows share.

    def of(self, rows: float) -> float:
        return self.step_s + rows * self.row_s


class LinkReport(Struct, frozen=True, array_like=True):
    """What the transport has measured of one direction of a link. Counts are since it last connected."""

    packet_bytes: Count = 0  # Zero while the link falls back to TCP, which hides its loss.
    round_trip_s: Seconds = 0
    loss: Share = 0  # A share of the last few seconds' packets.
    data_packets: Id = 0
    parity_packets: Id = 0
    lost_packets: Id = 0
    resent_blocks: Id = 0  # Parity was not enough for these, so they took another round trip.
    why_tcp: Literal["unwanted", "unavailable", "unanswered"] | None = None


class Work(Struct, frozen=True, array_like=True):
    """What a stage has computed in this generation. Rows that it recalled from its prefix cache are not."""

    steps: Id = 0
    rows: Id = 0
    seconds: Annotated[float, Meta(ge=0, le=2**53)] = 0
    sampling_s: Annotated[float, Meta(ge=0, le=2**53)] = 0  # The last stage's part of that, grammars and all.

    def since(self, old: "Work") -> "Work":
        seconds, sampling_s = max(self.seconds - old.seconds, 0), max(self.sampling_s - old.sampling_s, 0)
        return Work(self.steps - old.steps, self.rows - old.rows, seconds, sampling_s)

    def rated_s(self, cost: Cost) -> float:
        return self.steps * cost.step_s + self.rows * cost.row_s


class Load(Struct, frozen=True, array_like=True):
    """What a stage has measured of itself, and of the link that leads to it."""

    cost: Cost
    held_s: Seconds = 0  # How long the latest batch spent here, waiting and running.
    busy_share: Share = 0
    link_row_s: Seconds = 0
    link_queue_s: Seconds = 0  # Delay beyond the link's least.
    used_pages: Count = 0
    fenced_windows: Id = 0
    fenced_rows: Id = 0  # Rows that the fence saved this stage from running.
    skipped_rows: Id = 0  # Rows that descend from a wrong draft, and were not run.
    non_finite_steps: Id = 0  # In which this stage's own arithmetic gave a NaN or an infinity.
    link: LinkReport | None = None  # The one that leaves this stage.
    # The mean cost of a draft row on the last stage, which skips some and runs the LM head on the rest.
    draft_row_s: Seconds = 0
    backup: Backup = Backup()
    work: Work = Work()
    loading: tuple[Id, ...] = ()  # The sequences whose pages it is reading from its disk.
    stored_bytes: Id = 0
    fell_short: tuple[tuple[Id, Count], ...] = ()  # Sequences whose load ended early, with their slots.
    link_bytes_per_s: Annotated[float, Meta(ge=0, le=2**53)] = 0
    # How much longer a round trip to each neighbour takes than to a worker that could replace it.
    next_detour_s: Seconds = 0
    previous_detour_s: Seconds = 0
    score_s: Seconds = 0  # What scoring a prompt row costs the last stage. Zero until it has scored one.


class Batch(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """What one step sends to the next stage. One with no windows only checks that the ring is whole."""

    generation: Id
    serial: Id  # The first stage numbers its steps. A step that merges batches carries the highest.
    sent_s: Seconds  # By the sender's clock; only differences between batches mean anything.
    step_rows: Count  # A stage merges waiting batches up to this many rows.
    windows: tuple[Window, ...]
    states: bytes  # The hidden states: one row for each token of each window.
    ended: tuple[Id, ...] = ()  # Sequences whose KV cache can be freed.
    live_sequences: LiveSequences | None = None
    gaps: tuple[Gap, ...] = ()
    loads: tuple[Load, ...] = ()  # Of the stages passed so far.
    # If set, links compress `states`, whose numbers take this many bytes each.
    pack_by: Literal[2, 4] | None = None
    spare: Share = 0  # As in `RingStatus`. The store may use some of it.
    fetches: tuple[Fetch, ...] = ()
    is_long: bool = False  # It is one chunk of a long prompt, and other batches may overtake it.
    cleared: Id = 0  # It has overtaken no batch up to this serial.
    endings: tuple[Ending, ...] = ()  # Of some of `ended`.


class Verdicts(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """What one step of the last stage sends straight to the first stage."""

    generation: Id
    serial: Id
    verdicts: tuple[Verdict, ...]
    verified: tuple[Verified, ...]
    feedback: bytes  # For the drafter: the later stages' taps of each row in `verified`.
    gaps: tuple[Gap, ...]
    loads: tuple[Load, ...]
    spoiled: tuple[Id, ...] = ()  # Sequences that met a non-finite value, and must be run again.
    halts: tuple[Halt, ...] = ()
    cleared: Id = 0  # As in `Batch`.


class Job(Struct, frozen=True, forbid_unknown_fields=True):
    """What a client asked for. With the tokens committed so far, it fixes all the rest."""

    tenant: str
    prompt: Tokens
    max_tokens: Count
    sampling: Sampling
    prediction: Tokens = ()  # Text that the output is expected to resemble.
    speculate: bool = True
    trace: bool = False
    opening: Count = 0  # A chat's tokens before its first reply. It only guides routing.
    weight: Annotated[float, Meta(ge=1e-3, le=1e3)] = 1  # Its tenant's, in every fair queue.
    priority: Annotated[int, Meta(ge=-(2**31), lt=2**31)] = 0  # Among its tenant's, the lowest starts first.


class Submit(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Start a request on a ring, or resume it after `committed`. The ticket names this one placement."""

    generation: Id
    ticket: Id
    job: Job
    committed: Tokens
    can_wait: bool = False  # Though it has begun, the running streams are not to be slowed for it.
    waited_s: Seconds = 0  # For room in a KV cache, since its last token.
    lacks_pages: bool = False  # Some stage is thought to have none of it.


class Cancel(Struct, frozen=True, tag=True):
    ticket: Id


class Lookup(Struct, frozen=True, tag=True):
    """Asks a first stage about some of a prompt's pages, in their order. It changes nothing there."""

    name: Annotated[bytes, Meta(max_length=32)]
    keys: PageKeys


class Cached(Struct, frozen=True, tag=True):
    """The answer to the `Lookup` of this name."""

    name: Annotated[bytes, Meta(max_length=32)]
    keys: Count  # It has the pages of the first so many, in memory or on its disk.


Abort = Literal[
    "spoiled",  # It met a NaN or an infinity.
    "too_costly",  # Its grammar passed a limit.
    "dead_end",  # Its grammar allows no token.
    "out_of_room",  # The context or the KV cache ended while tokens were tentative.
]


class Admission(Struct, frozen=True, tag=True):
    """A first stage's answer to `Submit`.

    `stale` means that the worker is not the first stage of that generation. `too_large` means that even an
    empty ring could not hold the request, and `invalid` that it fails `checks`. `waiting` means that the ring
    is full, but will keep pages for it: `admitted` follows. Then `begun` says that its prefill is under way,
    unless a token says so first. An `Abort` may follow either.
    """

    ticket: Id
    outcome: Literal["admitted", "begun", "waiting", "full", "stale", "too_large", "invalid"] | Abort
    cached_tokens: Count = 0  # How many of its tokens the first stage expects to find cached.


class TraceEvent(Struct, frozen=True):
    """What became of some rows of a traced request. The `abandoned` were in flight as their epoch ended."""

    at_ms: float  # Since the sequence began.
    kind: Literal["sent", "accepted", "rejected", "abandoned"]
    epoch: Count
    position: Count
    rows: Count


class Commit(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Newly committed tokens of one request, on their way to its gateway. None, while they are tentative."""

    ticket: Id
    offset: Count  # Of tokens[0] in the output.
    tokens: Tokens
    logprobs: tuple[Logprobs, ...] = ()
    trace: tuple[TraceEvent, ...] = ()
    prompt_logprobs: tuple[Logprobs, ...] = ()
    cached_tokens: Count = 0  # With the first token: how many it did find.
    drafted: Count = 0  # How many of the tokens just verified were in flight as drafts.
    steered: tuple[Count, ...] = ()  # The offsets in the output of those that the grammar chose.


class Commits(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    commits: tuple[Commit, ...]


class Queued(Struct, frozen=True, tag=True):
    """These requests have not stalled: they are waiting for rows or pages, while others are served."""

    tickets: tuple[Id, ...]


class Tally(Struct):
    """A first stage's running totals since its generation began."""

    prompt_rows: Id = 0
    cached_rows: Id = 0  # Prompt rows that the prefix cache spared.
    committed: Id = 0
    windows: Id = 0  # Those that held a draft.
    drafts: Id = 0
    accepted: Id = 0
    rejects: Id = 0
    abandoned_rows: Id = 0  # In flight when their epoch ended.
    rebuilds: Id = 0  # Epochs opened by a gap or an overdue verdict.
    preemptions: Id = 0
    spoiled: Id = 0  # Sequences ended by a non-finite value.
    dropped_trials: Id = 0


class PromptProgress(Struct, frozen=True, array_like=True):
    done_tokens: Count  # Every stage has these.
    tokens: Count
    waited_s: Annotated[float, Meta(ge=0, le=2**53)]


# The one thing that holds drafts back most. See `draft_limit`.
DraftLimit = Literal[
    "none",
    "off",
    "fixed_depth",
    "ledger_rests",
    "ledger_funds",
    "floor",
    "prompts",
    "load",
    "links",
    "slow_start",
    "takeover",
]


class RingStatus(Struct, frozen=True, tag=True):
    """What a first stage tells every gateway, several times a second."""

    ring: Count
    generation: Id
    sequences: Count = 0
    waiting_prompts: Count = 0
    waiting_rows: Id = 0
    reserved_pages: Count = 0
    capacity_pages: Count = 0
    spare: Share = 0  # The share of its capacity that committed rows do not need. Drafts may be using it.
    price: float = 0  # The tokens that a draft must be expected to gain, to be sent.
    trip_s: Seconds = 0
    idle_trip_s: Seconds = 0  # A lone row's. Unlike `trip_s`, it does not swing with each prompt.
    answered: Id = 0  # The serial of the latest batch to have come back.
    longest_step_s: Seconds = 0  # The longest that a healthy step takes. Gateways scale their timeouts by it.
    usual_step_s: Seconds = 0  # Likewise, while no prompts are piling up.
    loads: tuple[Load, ...] = ()
    prompts: tuple[PromptProgress, ...] = ()  # The long ones, in the order of their turns.
    tally: Tally = field(default_factory=Tally)
    drafter: Annotated[str, Meta(max_length=500)] = ""  # A description, for `relay status`.
    draft_limit: DraftLimit = "none"
    longest_slots: Id = 0  # The most that any of its sequences may grow to.
