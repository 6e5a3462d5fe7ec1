"""A front's streams and questions: takes coordinators' messages and the time, and says what to send where.

Whatever goes wrong with a coordinator or a cell, the remedy is to start the stream again elsewhere, from its
tokens.

What must always hold: a stream's tokens only grow, each from its own offset. A pending request is with one
coordinator or is waiting for one, and no wait is without end.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from relay.control.fingerprint import differ_only_in_arithmetic
from relay.front.streams.cell_table import CellTable, Wish, coordinator_to_ask, prefill_s
from relay.front.streams.coordinator_table import Coordinator, CoordinatorTable, Home, Spec
from relay.front.streams.moves import Moves
from relay.front.streams.pending_requests import HeldStream, PendingRequest, Question
from relay.gateway.protocol.messages import (
    Accepted,
    Answer,
    Close,
    Ended,
    Identity,
    Recorded,
    Refusal,
    Standing,
    Start,
    Taken,
    ToCoordinator,
    ToFront,
    Told,
    Update,
    Waited,
)
from relay.gateway.protocol.timing import FrontTiming
from relay.placement.affinity import conversation_of
from relay.placement.terms import Reason
from relay.ring.messages import ProtocolError

MAX_LOSSES = 8  # Of links, with no token between. Perhaps the request is what ends each coordinator.
MIN_RETRY_S, MAX_RETRY_S, RETRY_SHARE = 0.1, 1.0, 0.1  # A pause is that share of the wait so far.
MAX_CELLS_TRIED = 3  # With no token between. Perhaps the request is what stops each.
POPULAR_STREAMS = 3  # Open at one front, with the same opening.
SETTLED_SHARE = 0.25  # Of `--stall-s`. A shorter stay with a coordinator, with no token, counts towards it.
MOVES_A_TICK = 8  # Out of a cell that is only full. Its updates, and the others', must keep up.

NO_COORDINATOR = "no gateway's coordinator answers this front; try again shortly"
REPLACED = "the model was changed while this front was cut off; try again shortly"
UNCONFIRMED = "The gateway was lost before it answered, so nothing is confirmed. Try again."

# The refusals that a stream which has begun waits out, and how it ends if they last.
_IF_IT_LASTS = {
    Reason.FULL: Reason.STALLED,
    Reason.UNAVAILABLE: Reason.STALLED,
    Reason.TOO_LARGE: Reason.CACHE_TOO_SMALL,
}
_OF_ONE_CELL = {*_IF_IT_LASTS, *_IF_IT_LASTS.values()}  # Another might say otherwise.
_OUTGROWN = Ended(0, Reason.CACHE_TOO_SMALL)


class Send(NamedTuple):
    coordinator: Coordinator
    message: ToCoordinator


class Redial(NamedTuple):
    coordinator: Coordinator


Effect = Send | Redial | PendingRequest  # A pending request is one when it has something for its reader.


class Front:
    def __init__(self, home: Home) -> None:
        self.home, self.table = home, CellTable(home)
        self._tickets = itertools.count(1)
        self._placed: dict[Coordinator, dict[int, PendingRequest]] = defaultdict(dict)
        self._waiting: dict[PendingRequest, None] = {}
        self._moves = Moves()
        self._tell_s = 0.0  # When coordinators are next told what clients have been sent.
        self._streams: set[HeldStream] = set()
        self._conversations: Counter[bytes] = Counter()
        self.is_config_in_doubt = self.is_config_stale = False  # See `Absences`.
        # Their model may have been replaced before they came.
        self._awaiting_node_config: dict[PendingRequest, None] = {}

    @property
    def _timing(self) -> FrontTiming:
        return self.home.timing

    def open(self, pending: PendingRequest, now_s: float) -> list[Effect]:
        self._waiting[pending] = None
        if isinstance(pending, HeldStream):
            self._streams.add(pending)
            is_new = not pending.tokens
            if is_new and (
                self._is_known_replaced(pending) or self._relies_on_doubtful_config(pending, now_s)
            ):
                self._awaiting_node_config[pending] = None
        if isinstance(pending, HeldStream) or pending.pool is not None:
            self.table.wake(now_s)
        return self._place(pending, now_s) or self._end_if_hopeless(pending, now_s)

    def _relies_on_doubtful_config(self, stream: HeldStream, now_s: float) -> bool:
        """Not if a coordinator that agrees with the config is there to say why the stream cannot begin."""
        if not self.is_config_in_doubt:
            return False
        cells = [each for each in self._serving(stream) if each.order.names]
        is_heard = any(coordinator.fitness.hears_us for cell in cells for coordinator in cell.usable)
        is_known_down = is_heard and not any(cell.is_up(now_s) for cell in cells)
        return bool(cells) and not is_known_down

    def _is_known_replaced(self, stream: PendingRequest) -> bool:
        """Whether a coordinator says that the pool which our stale node config names has lost that name."""
        return self.is_config_stale and any(
            coordinator.standing and not (coordinator.is_silent or coordinator.standing.is_named)
            for cell in self._serving(stream)
            if cell.order.names
            for coordinator in cell.usable
        )

    def _stop_awaiting_node_config(self) -> list[Effect]:
        streams, self._awaiting_node_config, effects = self._awaiting_node_config, {}, list[Effect]()
        for stream in streams:
            is_unnamed = (cells := self._serving(stream)) and not any(cell.order.names for cell in cells)
            if is_unnamed or self._is_known_replaced(stream):
                effects += self.fail(stream, Ended(0, Reason.UNAVAILABLE, REPLACED))
        return effects

    def close(self, pending: PendingRequest, *, is_answered: bool = False) -> list[Effect]:
        """Must be called, however it ends."""
        self._awaiting_node_config.pop(pending, None)
        self._waiting.pop(pending, None)
        if isinstance(pending, HeldStream) and pending in self._streams:
            self._streams.remove(pending)
            if (others := self._conversations.pop(pending.conversation, 1) - 1) > 0:
                self._conversations[pending.conversation] = others
        told, coordinator = _told(pending.coordinator, [pending]), self._withdraw(pending)
        return [*told, Send(coordinator, Close(pending.ticket, is_answered))] if coordinator else []

    def has_streams_for(self, cell: CoordinatorTable) -> bool:
        """Any that is there, is waiting and may go there, or may outgrow a smaller cell and come back."""
        placed = (pending for each in cell.coordinators.values() for pending in self._placed[each].values())
        waiting = (pending for pending in self._waiting if pending.spec is cell.spec)
        cramped = (each for each in self._streams if each.spec is cell.spec and _may_outgrow(each, cell))
        return any(isinstance(each, HeldStream) for each in itertools.chain(placed, waiting, cramped))

    def is_outdated(self, spec: Spec, now_s: float) -> bool:
        """Whether it is served only with other arithmetic by now, and no stream has tokens of its own."""
        cells = self.table.serving(spec)
        if any(cell.is_up(now_s) or cell.is_awaited(now_s) or cell.is_dialling(now_s) for cell in cells):
            return False
        standings = filter(None, (each.standing for cell in cells for each in cell.coordinators.values()))
        ready = [differ_only_in_arithmetic(spec.fingerprint, x.fingerprint) for x in standings if x.is_ready]
        has_tokens = any(stream.spec is spec and stream.tokens for stream in self._streams)
        return spec.is_settled and bool(ready) and all(ready) and not has_tokens

    def receive(self, coordinator: Coordinator, messages: Sequence[ToFront], now_s: float) -> list[Effect]:
        """Raises ProtocolError, having changed nothing."""
        placed, effects = self._placed[coordinator], list[Effect]()
        self._check(messages, placed, coordinator.cell.spec.vocabulary)
        coordinator.cell.hear(coordinator, now_s)
        for message in messages:
            if isinstance(message, Standing):
                self._on_standing(coordinator, message, now_s)
            elif (pending := placed.get(message.ticket)) is None:
                continue
            elif not (isinstance(message, Update) and isinstance(pending, HeldStream)):
                effects += self._on_reply(pending, message, now_s)
            elif message.is_out_of_room and self._is_cut_short(pending, coordinator.cell):
                effects += self._leave_cell(pending, coordinator, now_s) or self.fail(pending, _OUTGROWN)
            else:
                pending.extend(message, now_s)
                effects.append(pending)
        return effects

    def _on_standing(self, coordinator: Coordinator, standing: Standing, now_s: float) -> None:
        was_settled = coordinator.cell.spec.is_settled
        coordinator.cell.on_standing(coordinator, standing, now_s)
        if coordinator.cell.spec.is_settled != was_settled:
            self.table.regroup()

    def _is_cut_short(self, stream: HeldStream, cell: CoordinatorTable) -> bool:
        """An answer is finished only on filling its room and the largest cache, wherever it has run."""
        return max(stream.length, cell.most_slots) < stream.room_slots or self._has_larger_cell(stream, cell)

    def _has_larger_cell(self, stream: HeldStream, cell: CoordinatorTable) -> bool:
        return any(each.most_slots > cell.most_slots for each in self.table.serving(stream.spec))

    def _check(self, messages: Sequence[ToFront], placed: dict[int, PendingRequest], vocabulary: int) -> None:
        lengths: dict[int, int] = {}
        for each in messages:
            if isinstance(each, Update) and isinstance(stream := placed.get(each.ticket), HeldStream):
                if each.offset != lengths.get(each.ticket, len(stream.tokens)):
                    raise ProtocolError("tokens that do not follow the last")
                if each.tokens and max(each.tokens) >= vocabulary:
                    raise ProtocolError("no such token")
                lengths[each.ticket] = each.offset + len(each.tokens)

    def _on_reply(self, pending: PendingRequest, message: ToFront, now_s: float) -> list[Effect]:
        match pending, message:
            case HeldStream() as stream, Taken() if stream.coordinator:
                self._moves.end(stream, stream.coordinator)
                return []
            case HeldStream() as stream, Accepted() as accepted:
                stream.on_accepted(accepted)
                return [stream]
            case HeldStream() as stream, Waited(queued_s=queued_s):
                stream.queued_s = queued_s
                return []
            case HeldStream() as stream, (Ended() | Refusal()) as refusal:
                return self._on_refusal(stream, refusal, now_s)
            case Question() as question, Answer(has_more=True, body=part):
                question.parts.append(part)
                return []
            case Question() as question, Answer() as last:
                question.answer = replace(last, body=b"".join([*question.parts, last.body]))
                self._withdraw(question)
            case Question() as question, (Identity() | Recorded()) as answer:
                question.answer = answer
                self._withdraw(question)
            case Question() as question, Refusal() as refusal:
                return self._on_question_refused(question, refusal, now_s)
        return [pending]

    def _on_question_refused(self, question: Question, refusal: Refusal, now_s: float) -> list[Effect]:
        """One cell's being down is not its model's."""
        assert question.coordinator
        question.tried = (*question.tried, question.coordinator.cell)
        may_serve = (cell.is_up(now_s) or cell.is_dialling(now_s) for cell in self._serving(question))
        if not (question.spec and refusal.code == Reason.UNAVAILABLE and any(may_serve)):
            return self.fail(question, refusal)
        question.refusal = refusal
        self._take_back(question, now_s)
        return self._place(question, now_s)

    def _on_refusal(self, stream: HeldStream, refusal: Ended | Refusal, now_s: float) -> list[Effect]:
        """Within its cell, a coordinator that has accepted a stream has the last word on it."""
        assert stream.coordinator
        is_of_one_cell = isinstance(refusal, Ended) and refusal.reason in _OF_ONE_CELL
        is_of_one_coordinator = not stream.is_running and _has_a_fitter_fellow(stream.coordinator, refusal)
        if (
            is_of_one_cell
            and not is_of_one_coordinator
            and (effects := self._leave_cell(stream, stream.coordinator, now_s))
        ):
            return effects
        if stream.is_running:
            return self.fail(stream, refusal)
        if isinstance(refusal, Refusal):  # Of its key, which perhaps only its lost coordinator takes.
            may_wait = stream.is_accepted
        elif stream.is_accepted:
            may_wait = refusal.reason in _IF_IT_LASTS
            refusal = Ended(0, _IF_IT_LASTS[refusal.reason]) if may_wait else refusal
        else:
            may_wait = refusal.reason is Reason.UNAVAILABLE and self._may_yet_begin(stream, now_s)
        if not may_wait:
            return self.fail(stream, refusal)
        self._withdraw(stream)
        pause_s = min(max(MIN_RETRY_S, RETRY_SHARE * (now_s - stream.since_s)), MAX_RETRY_S)
        stream.refusal, stream.retry_s, self._waiting[stream] = refusal, now_s + pause_s, None
        return []

    def fail(self, pending: PendingRequest, failure: Ended | Refusal) -> list[Effect]:
        pending.failure = pending.failure or failure
        return [*self.close(pending), pending]

    def on_link_lost(self, coordinator: Coordinator, now_s: float) -> list[Effect]:
        """A coordinator frees the streams of a link that it has lost."""
        coordinator.cell.on_link_lost(coordinator, now_s)
        return self._lose(coordinator, now_s) + self._place_in_turn([], now_s)

    def tick(self, now_s: float) -> list[Effect]:
        """Call at every heartbeat, and when the node config changes. Then dial the `linked` cells."""
        table, effects, leaving = self.table, list[Effect](), list[PendingRequest]()
        self._moves.tick()
        if not self.is_config_in_doubt:
            effects += self._stop_awaiting_node_config()
        if self._streams:
            table.wake(now_s)
        table.tick({coordinator.cell for coordinator, placed in self._placed.items() if placed}, now_s)
        for coordinator in list(self._placed):
            if coordinator.cell.coordinators.get(coordinator.address) is not coordinator:
                effects += self._lose(coordinator, now_s)
            elif self._placed[coordinator] and _is_outdone(coordinator, now_s):
                leaving += filter(_may_move, self._placed[coordinator].values())
            elif self._placed[coordinator]:
                effects += self._move_stuck(coordinator, now_s)
        if now_s >= self._tell_s:
            self._tell_s = now_s + self._timing.tell_s
            for coordinator, placed in self._placed.items():
                effects += _told(coordinator, placed.values())
        linked = (each for cell in table.linked for each in cell.coordinators.values())
        dead = [Redial(each) for each in linked if each.cell.is_dead(each)]
        return [*effects, *self._place_in_turn(leaving, now_s), *dead]

    def _lose(self, coordinator: Coordinator, now_s: float) -> list[Effect]:
        effects: list[Effect] = []
        for pending in list(self._placed[coordinator].values()):
            pending.losses += 1
            self._take_back(pending, now_s)
            if not _may_move(pending):
                effects += self.fail(pending, Refusal(0, 503, "not_confirmed", UNCONFIRMED))
            elif pending.losses > MAX_LOSSES:
                effects += self._give_up(pending)
        del self._placed[coordinator]
        return effects

    def _move_stuck(self, coordinator: Coordinator, now_s: float) -> list[Effect]:
        """Those that wait in a cell which is down or full, once leaving costs less than they have waited."""
        cell, timing, effects = coordinator.cell, self._timing, list[Effect]()
        others = [each for each in self.table.serving(cell.spec) if each is not cell]
        # For the streams that have run, and for the rest: whether another cell would do better.
        has_refuge = {
            has_run: not _is_well(cell, has_run, now_s) and any(_is_well(x, has_run, now_s) for x in others)
            for has_run in (True, False)
        }
        if not any(has_refuge.values()):
            return []
        stuck = (
            each
            for each in sorted(self._placed[coordinator].values(), key=_urgency)
            if isinstance(each, HeldStream) and has_refuge[each.has_run] and not each.is_complete
            if now_s - each.advanced_s > timing.leave_s + prefill_s(cell, each.length)
            if not self.table.drawbacks(cell, self._wish(each), now_s).has_room
        )
        for stream in itertools.islice(stuck, MOVES_A_TICK if cell.is_up(now_s) else None):
            effects += self._leave_cell(stream, coordinator, now_s)
            if stream in self._waiting:  # Its next coordinator has yet to take those before it.
                break
        return effects

    def _leave_cell(self, stream: HeldStream, coordinator: Coordinator, now_s: float) -> list[Effect]:
        """Nothing changes unless another has room for it."""
        others = [each for each in self._cells_for(stream) if each is not coordinator.cell]
        if not others or len(stream.tried) + 1 >= MAX_CELLS_TRIED:
            return []
        refuge = self.table.choose(others, wish := self._wish(stream), now_s)
        if not self.table.drawbacks(refuge, wish, now_s).has_room:
            return []
        farewell = Send(coordinator, Close(stream.ticket))
        self._take_back(stream, now_s)
        stream.tried, stream.cell = (*stream.tried, coordinator.cell), None
        return [farewell, *self._place(stream, now_s)]

    def _take_back(self, pending: PendingRequest, now_s: float) -> None:
        coordinator, pending.was_placed = self._withdraw(pending), True
        assert coordinator
        if not (isinstance(pending, HeldStream) and pending.is_complete):
            if not pending.refusal:
                pending.since_s = _served_until_s(pending, coordinator, now_s)
            self._waiting[pending] = None
        if isinstance(pending, HeldStream):
            pending.on_moved(now_s, SETTLED_SHARE * self._timing.stall_s)

    def _withdraw(self, pending: PendingRequest) -> Coordinator | None:
        coordinator, pending.coordinator = pending.coordinator, None
        if coordinator:
            del self._placed[coordinator][pending.ticket]
        if coordinator and isinstance(pending, HeldStream):
            pending.is_running = False
            self._moves.end(pending, coordinator)
        return coordinator

    def _place_in_turn(self, leaving: Iterable[PendingRequest], now_s: float) -> list[Effect]:
        """All that wait, and those that should leave their coordinators."""
        effects: list[Effect] = []
        patience_s = min(self._timing.hold_s, self._timing.stall_s)
        for pending in sorted([*self._waiting, *leaving], key=_urgency):
            is_held_up = self._is_held_up(pending)
            if pending.coordinator:
                effects += [] if is_held_up else self._move(pending, pending.coordinator, now_s)
            elif is_held_up and now_s - pending.since_s < patience_s:
                continue
            elif pending.refusal:
                effects += self._end_if_hopeless(pending, now_s) or self._place(pending, now_s)
            else:
                effects += self._place(pending, now_s) or self._end_if_hopeless(pending, now_s)
        return effects

    def _is_held_up(self, pending: PendingRequest) -> bool:
        return isinstance(pending, HeldStream) and _is_moving(pending) and self._moves.is_held_up(pending)

    def _move(self, pending: PendingRequest, coordinator: Coordinator, now_s: float) -> list[Effect]:
        """It stays until another can take it. So one that was only paused, or busy, keeps the rest."""
        refuge = self._choose(pending, now_s)
        if refuge is coordinator or (refuge and not self._has_window_for(pending, refuge)):
            return []
        farewell = Send(coordinator, Close(pending.ticket))
        self._take_back(pending, now_s)
        return [farewell, *(self._place(pending, now_s) if pending in self._waiting else [])]

    def _has_window_for(self, pending: PendingRequest, coordinator: Coordinator) -> bool:
        """If not, those like it are held up too."""
        if (
            isinstance(pending, HeldStream)
            and _is_moving(pending)
            and self._moves.is_full(pending, coordinator)
        ):
            self._moves.hold_up(pending)
            return False
        return True

    def _place(self, pending: PendingRequest, now_s: float) -> list[Effect]:
        if isinstance(pending, HeldStream) and pending.moving_s >= self._timing.stall_s:
            return self._give_up(pending)
        must_wait = now_s < pending.retry_s or pending in self._awaiting_node_config
        if must_wait or self._is_held_up(pending):
            return []
        if not ((coordinator := self._choose(pending, now_s)) and self._has_window_for(pending, coordinator)):
            return []
        del self._waiting[pending]
        pending.coordinator, pending.ticket = coordinator, next(self._tickets)
        self._placed[coordinator][pending.ticket] = pending
        if isinstance(pending, HeldStream) and pending.cell is not coordinator.cell:
            pending.cell, pending.advanced_s = coordinator.cell, now_s
            coordinator.cell.unreported += 1
        if isinstance(pending, HeldStream):
            return [Send(coordinator, self._start_for(pending, coordinator, now_s))]
        return [Send(coordinator, pending.message(now_s))]

    def _start_for(self, stream: HeldStream, coordinator: Coordinator, now_s: float) -> Start:
        start = stream.message(now_s)
        if start.was_queued:
            self._moves.begin(stream, coordinator)
        # This one is to give it back as soon as it is full.
        if self._has_larger_cell(stream, coordinator.cell):
            start = replace(start, room_slots=min(start.room_slots, coordinator.cell.most_slots))
        return start

    def _choose(self, pending: PendingRequest, now_s: float) -> Coordinator | None:
        if isinstance(pending, Question):
            return self._coordinator_for_question(pending, now_s)
        if (cell := self._cell_for(pending, now_s)) is None:
            return None
        if self._is_homebound(pending):
            return cell.own
        best = cell.best(now_s)
        if best is None or best.address == cell.order.coordinators[0]:
            return best
        # The rest share the streams of the first, so that none of them has twice its load.
        equals = (each for each in cell.usable if cell.drawbacks(each, now_s) == cell.drawbacks(best, now_s))
        # But a request's choices stay together, since a coordinator queues them as one.
        fellow = pending.item.bill.coordinator if pending.item else None
        return min(equals, key=lambda each: (each is not fellow, len(self._placed[each])))

    def _coordinator_for_question(self, question: Question, now_s: float) -> Coordinator | None:
        if (
            question.bill
            and (coordinator := question.bill.coordinator)
            and coordinator in coordinator.cell.usable
            and coordinator.fitness.hears_us
        ):
            return coordinator
        is_homebound = self._is_homebound(question)
        if is_homebound or question.is_for_own_coordinator:
            own = next(filter(None, (cell.own for cell in self._serving(question))), None)
            # An operator who asks a gateway how it is doing means that one, however badly it does.
            if is_homebound or (own and not own.is_silent):
                return own
        return coordinator_to_ask(self._serving(question), now_s, is_about_model=bool(question.spec))

    def _serving(self, pending: PendingRequest) -> list[CoordinatorTable]:
        if isinstance(pending, Question) and pending.pool is not None:
            return list(filter(None, [self.table.cells.get(pending.pool)]))
        cells = self.table.serving(pending.spec)
        if isinstance(pending, Question):
            return [each for each in cells if each not in pending.tried]
        return cells

    def _is_homebound(self, pending: PendingRequest) -> bool:
        """Its key is good only at our own coordinator, which can serve it."""
        return self.home.key in pending.keys and any(map(self._is_at_home, self._serving(pending)))

    def _is_at_home(self, cell: CoordinatorTable) -> bool:
        return self.home.address in cell.order.coordinators

    def _cells_for(self, stream: HeldStream) -> list[CoordinatorTable]:
        cells = self.table.serving(stream.spec)
        return list(filter(self._is_at_home, cells)) if self._is_homebound(stream) else cells

    def _cell_for(self, stream: HeldStream, now_s: float) -> CoordinatorTable | None:
        """One that has only lost its coordinator stays with its pages."""
        if len(cells := self._cells_for(stream)) < 2:
            return next(iter(cells), None)
        last = stream.cell
        if last and last in cells and not stream.refusal and last.is_up(now_s) and last.usable:
            return last
        return self.table.choose(cells, self._wish(stream), now_s)

    def _wish(self, stream: HeldStream) -> Wish:
        if not stream.conversation:
            stream.conversation = conversation_of(stream.job)
            self._conversations[stream.conversation] += 1
        is_popular = self._conversations[stream.conversation] >= POPULAR_STREAMS
        return Wish(stream.conversation, stream.length, is_popular, stream.tried, stream.has_run)

    def _may_yet_begin(self, pending: PendingRequest, now_s: float) -> bool:
        cells = self._serving(pending)
        others = (each for cell in cells for each in cell.usable if each is not pending.coordinator)
        is_any_awaited = any(cell.is_awaited(now_s) or cell.is_dialling(now_s) for cell in cells)
        is_between_pools = not cells  # The next is still being loaded.
        return is_between_pools or is_any_awaited or any(each.fitness.is_ready for each in others)

    def _end_if_hopeless(self, pending: PendingRequest, now_s: float) -> list[Effect]:
        waited_s = now_s - pending.since_s
        if _is_accepted(pending):
            is_key_refused = isinstance(pending.refusal, Refusal)
            has_hope = waited_s < (self._timing.hold_s if is_key_refused else self._timing.stall_s)
        elif pending.spec and any(cell.is_coming_up(now_s) for cell in self._serving(pending)):
            has_hope, pending.since_s = True, now_s
        else:
            has_hope = waited_s < self._timing.hold_s and self._may_yet_begin(pending, now_s)
        return [] if has_hope else self._give_up(pending)

    def _give_up(self, pending: PendingRequest) -> list[Effect]:
        if _is_accepted(pending):
            unserved = Ended(0, Reason.STALLED)
        else:
            unserved = Ended(0, Reason.UNAVAILABLE, NO_COORDINATOR)
        return self.fail(pending, pending.refusal or unserved)


def _may_outgrow(stream: HeldStream, refuge: CoordinatorTable) -> bool:
    """Its cell lacks the room that it was promised. One whose coordinator just restarted may be larger."""
    if stream.cell is None or stream.is_complete:
        return False
    return stream.cell.most_slots < min(stream.room_slots, refuge.most_slots or math.inf)


def _told(coordinator: Coordinator | None, pending_requests: Iterable[PendingRequest]) -> list[Effect]:
    """One stream of each request speaks for all its choices."""
    speakers = {
        each.item.bill: (each.ticket, each.item)
        for each in pending_requests
        if isinstance(each, HeldStream) and each.is_running and each.item
    }
    lines = {ticket: line for ticket, item in speakers.values() if (line := item.take_line())}
    return [Send(coordinator, Told(lines))] if coordinator and lines else []


def _served_until_s(pending: PendingRequest, coordinator: Coordinator, now_s: float) -> float:
    """`--stall-s` does not start afresh for a stream that had stalled before it lost its coordinator."""
    if isinstance(pending, HeldStream) and pending.is_accepted:
        return max(pending.since_s, pending.advanced_s, now_s - coordinator.useless_s)
    return now_s


def _has_a_fitter_fellow(coordinator: Coordinator, refusal: Ended | Refusal) -> bool:
    """As one has that is draining."""
    is_unavailable = isinstance(refusal, Ended) and refusal.reason is Reason.UNAVAILABLE
    fellows = [each for each in coordinator.cell.usable if each is not coordinator]
    return is_unavailable and any(all(each.fitness) for each in fellows)


def _is_outdone(coordinator: Coordinator, now_s: float) -> bool:
    """By another of its cell."""
    cell = coordinator.cell
    best = cell.best(now_s)
    return best is not None and cell.drawbacks(best, now_s) < cell.drawbacks(coordinator, now_s)


def _is_well(cell: CoordinatorTable, has_run: bool, now_s: float) -> bool:
    return cell.is_up(now_s) and cell.load.wait_for(is_running=has_run) <= cell.timing.lag_s


def _may_move(pending: PendingRequest) -> bool:
    return isinstance(pending, HeldStream) or pending.may_be_repeated


def _is_moving(stream: HeldStream) -> bool:
    """Its next coordinator will not be its first."""
    return stream.was_placed or stream.coordinator is not None


def _urgency(pending: PendingRequest) -> tuple[bool, bool]:
    """Streams that have run go first, since their clients see the gap. Next are those that have their 200."""
    return not (isinstance(pending, HeldStream) and pending.has_run), not _is_accepted(pending)


def _is_accepted(pending: PendingRequest) -> bool:
    return isinstance(pending, HeldStream) and pending.is_accepted
