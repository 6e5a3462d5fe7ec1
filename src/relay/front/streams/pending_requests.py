"""What a front has open: each stream with its tokens, and each question for a coordinator."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from relay.backend.interface import Logprobs
from relay.front.streams.coordinator_table import Coordinator, CoordinatorTable, Spec
from relay.gateway.protocol.bills import Label, Line
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import (
    Accepted,
    Answer,
    Ask,
    Ended,
    Identify,
    Identity,
    Keys,
    Recorded,
    Refusal,
    Report,
    Start,
    Update,
)
from relay.ring.messages import Job, TraceEvent


@dataclass(slots=True, eq=False)
class Bill:
    """A front's own note of one request."""

    label: Label
    # Its `Start`s and `Report`s. A coordinator that has had as many is alone in knowing of it.
    sends: int = 0
    carried: int = 0
    coordinator: Coordinator | None = None  # Where a stream or a report of it was last sent.
    grant: Grant | None = None  # The first that a stream of it was given.
    told: Line | None = None  # The last that went with a stream.


@dataclass(slots=True)
class Item:
    """One choice's part of that."""

    bill: Bill
    line: Callable[[], Line | None]  # The whole request's. None unless it has streamed a token.
    choice: int = 0

    def take_line(self) -> Line | None:
        """What its client has been sent, if that has changed."""
        if (line := self.line()) is None or line == self.bill.told:
            return None
        self.bill.told = line
        return line


@dataclass(slots=True, eq=False, kw_only=True)
class _PendingRequest:
    since_s: float  # When it arrived, or when the last coordinator that had taken it ceased to serve it.
    spec: Spec | None = None  # With none, any coordinator will do.
    coordinator: Coordinator | None = None
    ticket: int = 0
    # The cells that it has left, or that refused it, since its last token.
    tried: tuple[CoordinatorTable, ...] = ()
    retry_s: float = 0
    losses: int = 0
    was_placed: bool = False  # It has been taken back from a coordinator.
    refusal: Ended | Refusal | None = None  # What it ends with, if its present wait runs out.
    failure: Ended | Refusal | None = None


@dataclass(slots=True, eq=False)
class HeldStream(_PendingRequest):
    keys: Keys
    job: Job
    tokens: list[int]  # Committed.
    item: Item | None = None
    room_slots: int = 0  # This and the next are as in `Terms`.
    queued_s: float | None = 0
    grant: Grant | None = None
    is_accepted: bool = False  # By any coordinator.
    is_running: bool = False  # Accepted by its present coordinator.
    has_advanced: bool = False  # Beyond the tokens that it came with.
    has_run: bool = False  # It has advanced, or it follows its own replay, which had.
    is_out_of_room: bool = False
    cached_tokens: int = 0  # Prefix-cache hits, when it began.
    conversation: bytes = b""  # Its hash, once there has been a choice of cells.
    cell: CoordinatorTable | None = None  # Where it last ran, or was sent.
    advanced_s: float = 0  # When it last had a token, or came to its cell.
    silent_from_s: float = field(init=False)  # When it last had a token, or arrived.
    moved_s: float = -math.inf  # When it last left a coordinator, unless it has had a token since.
    moving_s: float = 0  # For how long it had by then been going from one to the next, with no token.
    has_details: bool = False  # Any of the next four, which are kept until the reader takes them.
    steered: list[int] = field(default_factory=list)  # As in `Update`.
    logprobs: list[Logprobs] = field(default_factory=list)
    trace: list[TraceEvent] = field(default_factory=list)
    prompt_logprobs: Sequence[Logprobs] = ()

    def __post_init__(self) -> None:
        self.silent_from_s = self.since_s

    @property
    def length(self) -> int:
        return len(self.job.prompt) + len(self.tokens)

    @property
    def is_complete(self) -> bool:
        return self.is_out_of_room or (self.has_advanced and len(self.tokens) >= self.job.max_tokens)

    def on_accepted(self, accepted: Accepted) -> None:
        if self.is_accepted:
            self._on_carried()
        self.cached_tokens = self.cached_tokens if self.has_advanced else accepted.cached_tokens
        self.is_accepted, self.is_running, self.refusal = True, True, None
        self.grant, self.queued_s = accepted.grant or self.grant, accepted.queued_s
        self.room_slots = self.room_slots or accepted.room_slots
        if self.item:
            self.item.bill.grant = self.item.bill.grant or self.grant

    def extend(self, update: Update, now_s: float) -> None:
        if not self.has_advanced:
            self.cached_tokens, self.prompt_logprobs = update.cached_tokens, update.prompt_logprobs
            self.has_advanced = bool(update.tokens)
        if update.tokens:
            self.silent_from_s, self.moved_s, self.moving_s, self.has_run = now_s, -math.inf, 0, True
        self.tokens += update.tokens
        if update.logprobs or update.steered or update.trace or update.prompt_logprobs:
            self.has_details = True
            self.logprobs += update.logprobs
            self.steered += update.steered
            self.trace += update.trace
        self.is_out_of_room, self.losses, self.tried, self.advanced_s = update.is_out_of_room, 0, (), now_s

    def on_moved(self, now_s: float, settled_s: float) -> None:
        """One that stayed for `settled_s` was waiting its turn there, which is no stall."""
        stayed_s, self.moved_s = now_s - self.moved_s, now_s
        self.moving_s = self.moving_s + stayed_s if stayed_s < settled_s else 0

    def message(self, now_s: float) -> Start:
        job = self.job
        if self.has_advanced:  # The prompt's scores came with the first token.
            job = replace(job, sampling=replace(job.sampling, prompt_logprobs=None))
        start = Start(
            self.ticket,
            self.keys,
            job,
            tuple(self.tokens),
            silent_s=now_s - self.silent_from_s,
            grant=self.grant,
            room_slots=self.room_slots,
            queued_s=self.queued_s,
            was_queued=self.was_placed,
            stalled_s=now_s - self.since_s if self.is_accepted else 0,
            was_running=self.has_run,
        )
        if self.item is None:
            return start
        self.item.bill.sends += 1
        self.item.bill.coordinator = self.coordinator
        return replace(start, label=self.item.bill.label, choice=self.item.choice)

    def _on_carried(self) -> None:
        if self.spec:
            self.spec.on_carried()
        if self.item:
            self.item.bill.carried += 1
            self.item.bill.told = None  # The last coordinator may not have saved it.


@dataclass(slots=True, eq=False)
class Question(_PendingRequest):
    asked: Identify | Ask | Report
    is_for_own_coordinator: bool = False
    pool: str | None = None  # Only a coordinator of this one can answer.
    bill: Bill | None = None  # That of a `Report`.
    parts: list[bytes] = field(default_factory=list)
    answer: Identity | Answer | Recorded | None = None

    @property
    def may_be_repeated(self) -> bool:
        return not isinstance(self.asked, Ask) or self.asked.method in ("GET", "PUT")

    @property
    def keys(self) -> Keys:
        return self.asked.keys

    def message(self, _now_s: float) -> Identify | Ask | Report:
        self.parts.clear()
        if self.bill:
            self.bill.sends += 1
            self.bill.coordinator = self.coordinator
            return replace(self.asked, ticket=self.ticket, sends=self.bill.sends, grant=self.bill.grant)
        return replace(self.asked, ticket=self.ticket)


PendingRequest = HeldStream | Question
