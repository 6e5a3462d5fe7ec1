"""A front's streams and questions: takes cores' messages and the time, and says what to send to which core.

Whatever goes wrong with a core, the remedy is to start the stream again on the best one, from its tokens.

What must always hold: a stream's tokens only grow, each from its own offset. An open errand is with one core
or is waiting for one, and no wait is without end.
"""

import itertools
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from relay.backend.interface import Logprobs
from relay.gateway.protocol.core_table import Core, CoreTable
from relay.gateway.protocol.messages import (
    Accepted,
    Answer,
    Ask,
    Close,
    Ended,
    Identify,
    Identity,
    Keys,
    Refusal,
    Standing,
    Start,
    ToCore,
    ToFront,
    Update,
)
from relay.placement.record import Reason
from relay.ring.messages import Job, ProtocolError, TraceEvent

MAX_LOSSES = 8  # Of links, with no token between. Perhaps the request is what ends each core.
MIN_RETRY_S, MAX_RETRY_S, RETRY_SHARE = 0.1, 1.0, 0.1  # A pause is that share of the wait so far.

NO_CORE = "no gateway's core answers this front; try again shortly"
UNCONFIRMED = "The gateway was lost before it answered, so nothing is confirmed. Try again."

# The refusals that a stream which has begun waits out, and how it ends if they last.
_IF_IT_LASTS = {
    Reason.FULL: Reason.STALLED,
    Reason.UNAVAILABLE: Reason.STALLED,
    Reason.TOO_LARGE: Reason.CACHE_TOO_SMALL,
}


@dataclass(slots=True, eq=False, kw_only=True)
class _Errand:
    since_s: float  # When it arrived, or lost the last core that had taken it.
    core: Core | None = None
    ticket: int = 0
    retry_s: float = 0
    losses: int = 0
    refusal: Ended | Refusal | None = None  # What it ends with, if its present wait runs out.
    failure: Ended | Refusal | None = None


@dataclass(slots=True, eq=False)
class HeldStream(_Errand):
    keys: Keys
    job: Job
    tokens: list[int]  # Committed.
    is_accepted: bool = False  # By any core.
    is_running: bool = False  # Accepted by its present core.
    has_advanced: bool = False  # Beyond the tokens that it came with.
    is_out_of_room: bool = False
    cached_tokens: int = 0  # Prefix-cache hits, when it began.
    # These three are kept until the reader takes them.
    logprobs: list[Logprobs] = field(default_factory=list)
    trace: list[TraceEvent] = field(default_factory=list)
    prompt_logprobs: Sequence[Logprobs] = ()

    @property
    def is_complete(self) -> bool:
        return self.is_out_of_room or (self.has_advanced and len(self.tokens) >= self.job.max_tokens)

    def message(self) -> Start:
        job = self.job
        if self.has_advanced:  # The prompt's scores came with the first token.
            job = replace(job, sampling=replace(job.sampling, prompt_logprobs=None))
        return Start(self.ticket, self.keys, job, tuple(self.tokens))


@dataclass(slots=True, eq=False)
class Question(_Errand):
    asked: Identify | Ask
    is_for_own_core: bool = False
    parts: list[bytes] = field(default_factory=list)
    answer: Identity | Answer | None = None

    @property
    def may_be_repeated(self) -> bool:
        return isinstance(self.asked, Identify) or self.asked.method in ("GET", "PUT")

    @property
    def keys(self) -> Keys:
        return self.asked.keys

    def message(self) -> Identify | Ask:
        self.parts.clear()
        return replace(self.asked, ticket=self.ticket)


Errand = HeldStream | Question


class Send(NamedTuple):
    address: str
    message: ToCore


class Redial(NamedTuple):
    address: str


Effect = Send | Redial | Errand  # An errand is an effect when it has news for its reader.


class Front:
    def __init__(self, table: CoreTable, vocabulary: int, on_carried: Callable[[], None]) -> None:
        """`on_carried` counts each stream that goes on through another core, or the same one back."""
        self.table, self._timing, self._vocabulary = table, table.timing, vocabulary
        self._on_carried = on_carried
        self._tickets = itertools.count(1)
        self._placed: dict[Core, dict[int, Errand]] = defaultdict(dict)
        self._waiting: dict[Errand, None] = {}

    def open(self, errand: Errand, now_s: float) -> list[Effect]:
        self._waiting[errand] = None
        return self._place(errand, now_s) or self._end_if_hopeless(errand, now_s)

    def close(self, errand: Errand, *, is_answered: bool = False) -> list[Effect]:
        """Must be called, however it ends."""
        self._waiting.pop(errand, None)
        core = self._withdraw(errand)
        return [Send(core.address, Close(errand.ticket, is_answered))] if core else []

    def receive(self, address: str, messages: Sequence[ToFront], now_s: float) -> list[Effect]:
        """Raises ProtocolError, having changed nothing."""
        placed, effects = self._placed[core := self.table.cores[address]], list[Effect]()
        self._check(messages, placed)
        self.table.hear(core, now_s)
        for message in messages:
            if isinstance(message, Standing):
                self.table.on_standing(core, message, now_s)
            elif (errand := placed.get(message.ticket)) is None:
                continue
            elif isinstance(message, Update) and isinstance(errand, HeldStream):
                _extend(errand, message)
                effects.append(errand)
            else:
                effects += self._on_reply(errand, message, now_s)
        return effects

    def _check(self, messages: Sequence[ToFront], placed: dict[int, Errand]) -> None:
        lengths: dict[int, int] = {}
        for each in messages:
            if isinstance(each, Update) and isinstance(stream := placed.get(each.ticket), HeldStream):
                if each.offset != lengths.get(each.ticket, len(stream.tokens)):
                    raise ProtocolError("tokens that do not follow the last")
                if each.tokens and not 0 <= min(each.tokens) <= max(each.tokens) < self._vocabulary:
                    raise ProtocolError("no such token")
                lengths[each.ticket] = each.offset + len(each.tokens)

    def _on_reply(self, errand: Errand, message: ToFront, now_s: float) -> list[Effect]:
        match errand, message:
            case HeldStream() as stream, Accepted(cached_tokens=cached_tokens):
                if stream.is_accepted:
                    self._on_carried()
                stream.cached_tokens = stream.cached_tokens if stream.has_advanced else cached_tokens
                stream.is_accepted, stream.is_running, stream.refusal = True, True, None
            case HeldStream() as stream, (Ended() | Refusal()) as refusal:
                return self._on_refusal(stream, refusal, now_s)
            case Question() as question, Answer(has_more=True, body=part):
                question.parts.append(part)
                return []
            case Question() as question, Answer() as last:
                question.answer = replace(last, body=b"".join([*question.parts, last.body]))
                self._withdraw(question)
            case Question() as question, Identity() as identity:
                question.answer = identity
                self._withdraw(question)
            case Question(), Refusal() as refusal:
                return self.fail(errand, refusal)
        return [errand]

    def _on_refusal(self, stream: HeldStream, refusal: Ended | Refusal, now_s: float) -> list[Effect]:
        """A core that has accepted a stream has the last word on it."""
        if stream.is_running:
            return self.fail(stream, refusal)
        if isinstance(
            refusal, Refusal
        ):  # Of its key, which the core that it has lost may be alone in taking.
            may_wait = stream.is_accepted
        elif stream.is_accepted:
            may_wait = refusal.reason in _IF_IT_LASTS
            refusal = Ended(0, _IF_IT_LASTS[refusal.reason]) if may_wait else refusal
        else:
            others = (core for core in self.table.usable if core is not stream.core)
            has_hope = self._is_after_a_loss(now_s) or any(core.fitness.is_ready for core in others)
            may_wait = refusal.reason is Reason.UNAVAILABLE and has_hope
        if not may_wait:
            return self.fail(stream, refusal)
        self._withdraw(stream)
        pause_s = min(max(MIN_RETRY_S, RETRY_SHARE * (now_s - stream.since_s)), MAX_RETRY_S)
        stream.refusal, stream.retry_s, self._waiting[stream] = refusal, now_s + pause_s, None
        return []

    def fail(self, errand: Errand, failure: Ended | Refusal) -> list[Effect]:
        errand.failure = errand.failure or failure
        return [*self.close(errand), errand]

    def on_link_lost(self, address: str, now_s: float) -> list[Effect]:
        """A core frees the streams of a link that it has lost."""
        self.table.on_link_lost(core := self.table.cores[address], now_s)
        return self._lose(core, now_s) + self._place_waiting(now_s)

    def tick(self, addresses: Sequence[str], now_s: float) -> list[Effect]:
        """Call at every heartbeat, with the cores that there are. Afterwards, link to those of the table."""
        table, effects = self.table, list[Effect]()
        table.choose_links(addresses, now_s)
        table.tick(now_s)
        best = table.best(now_s)
        for core in list(self._placed):
            if table.cores.get(core.address) is not core:
                effects += self._lose(core, now_s)
            elif best and table.drawbacks(best, now_s) < table.drawbacks(core, now_s):
                effects += self._leave(core, best, now_s)
        dead = [Redial(core.address) for core in table.cores.values() if table.is_dead(core)]
        return [*effects, *self._place_waiting(now_s), *dead]

    def _lose(self, core: Core, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        for errand in list(self._placed[core].values()):
            errand.losses += 1
            self._take_back(errand, now_s)
            if isinstance(errand, Question) and not errand.may_be_repeated:
                effects += self.fail(errand, Refusal(0, 503, "not_confirmed", UNCONFIRMED))
            elif errand.losses > MAX_LOSSES:
                effects += self._give_up(errand)
        del self._placed[core]
        return effects

    def _leave(self, core: Core, best: Core, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        for ticket, errand in list(self._placed[core].items()):
            may_move = isinstance(errand, HeldStream) or errand.may_be_repeated
            if may_move and self._choose(errand, best) is not core:
                self._take_back(errand, now_s)
                effects.append(Send(core.address, Close(ticket)))
        return effects

    def _take_back(self, errand: Errand, now_s: float) -> None:
        self._withdraw(errand)
        if not (isinstance(errand, HeldStream) and errand.is_complete):
            errand.since_s = errand.since_s if errand.refusal else now_s
            self._waiting[errand] = None

    def _withdraw(self, errand: Errand) -> Core | None:
        core, errand.core = errand.core, None
        if core:
            del self._placed[core][errand.ticket]
        if isinstance(errand, HeldStream):
            errand.is_running = False
        return core

    def _place_waiting(self, now_s: float) -> list[Effect]:
        """Streams that have begun go first, since their clients see the gap."""
        effects: list[Effect] = []
        for errand in sorted(self._waiting, key=lambda each: not _is_accepted(each)):
            if errand.refusal:
                effects += self._end_if_hopeless(errand, now_s) or self._place(errand, now_s)
            else:
                effects += self._place(errand, now_s) or self._end_if_hopeless(errand, now_s)
        return effects

    def _place(self, errand: Errand, now_s: float) -> list[Effect]:
        if now_s < errand.retry_s or (core := self._choose(errand, self.table.best(now_s))) is None:
            return []
        del self._waiting[errand]
        errand.core, errand.ticket = core, next(self._tickets)
        self._placed[core][errand.ticket] = errand
        return [Send(core.address, errand.message())]

    def _choose(self, errand: Errand, best: Core | None) -> Core | None:
        if self.table.home_key in errand.keys:
            return self.table.own
        # An operator who asks a gateway how it is doing means that one, however badly it does.
        own = self.table.own if isinstance(errand, Question) and errand.is_for_own_core else None
        return own if own and not own.is_silent else best

    def _is_after_a_loss(self, now_s: float) -> bool:
        """The core may be restarting. Or its city has gone, and the others are repairing the rings."""
        return now_s - self.table.lost_s < self._timing.hold_s

    def _end_if_hopeless(self, errand: Errand, now_s: float) -> list[Effect]:
        waited_s = now_s - errand.since_s
        if _is_accepted(errand):
            is_key_refused = isinstance(errand.refusal, Refusal)
            has_hope = waited_s < (self._timing.hold_s if is_key_refused else self._timing.stall_s)
        else:
            is_any_ready = any(core.fitness.is_ready for core in self.table.usable)
            has_hope = waited_s < self._timing.hold_s and (is_any_ready or self._is_after_a_loss(now_s))
        return [] if has_hope else self._give_up(errand)

    def _give_up(self, errand: Errand) -> list[Effect]:
        unserved = Ended(0, Reason.STALLED) if _is_accepted(errand) else Ended(0, Reason.UNAVAILABLE, NO_CORE)
        return self.fail(errand, errand.refusal or unserved)


def _is_accepted(errand: Errand) -> bool:
    return isinstance(errand, HeldStream) and errand.is_accepted


def _extend(stream: HeldStream, update: Update) -> None:
    if not stream.has_advanced:
        stream.cached_tokens, stream.prompt_logprobs = update.cached_tokens, update.prompt_logprobs
        stream.has_advanced = bool(update.tokens)
    stream.tokens += update.tokens
    stream.logprobs += update.logprobs
    stream.trace += update.trace
    stream.is_out_of_room, stream.losses = update.is_out_of_room, 0
