"""A stage's grammars, run in helper processes. Nothing else bounds llguidance's time, memory or stack.

A helper is only a cache. A state is a function of its grammar and tokens, so one that is lost is rebuilt, and
is the same. What must always hold: a stage waits at most `MAX_WAIT_S` for an answer, and a helper that is
late or dead holds up only the tenant whose question it had. The others' states are rebuilt in another.
"""

import itertools
import math
import os
import select
import signal
import socket
import subprocess
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from copy import copy
from typing import IO, NamedTuple

import msgspec
import structlog

from relay.grammar.lark import helper as helper_program
from relay.grammar.lark.grammars import GrammarError, Vocabulary
from relay.grammar.lark.helper import LENGTH_BYTES, MAX_QUESTION_S, Answer, Question, framed, packed
from relay.grammar.lark.memory import FULL, helpers_within
from relay.grammar.lark.states import LarkState, NotAllowed
from relay.model.checkpoint import Checkpoint
from relay.system.processes import PYTHON

MAX_WAIT_S = 0.2  # Then the question is *late*: the step goes on, and a later one takes the answer.
MAX_SILENCE_S = 10.0  # Then the helper is given up. Its own limit cannot end one that is paused.
MAX_START_S = 60.0  # The same for one that has never answered, whose parent may still be starting.
APART_S = 60.0  # How long a tenant with a late question is kept to that helper, and others from it.
FULL_FOR_S = 1.0  # Then it is tried again: only a question tells it which states it can free.
MAX_LATE_ANSWERS = 256
_READ_BYTES = 2**16
assert MAX_WAIT_S < MAX_QUESTION_S < MAX_SILENCE_S < MAX_START_S

_decode_answer = msgspec.msgpack.Decoder(Answer).decode

log = structlog.get_logger()


class MustWait(Exception):
    """Ask again in a later step."""


class StateLost(Exception):
    """Begin again from the grammar's start."""


class HelperDied(StateLost):
    """It did so while it had this very question."""


class Bill(NamedTuple):
    spent_s: dict[str, float]  # The helpers' processor time, by tenant.
    waited_s: float  # How long the stage stood still for them.


class _Key(NamedTuple):
    """What makes two questions the same."""

    tenant: str
    before: str | int
    tokens: tuple[int, ...]


class _Asked(NamedTuple):
    key: _Key
    number: int
    at_s: float


class _Helper:
    """Our end of one helper's socket. It has one question at a time."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection, self._poll = connection, select.poll()
        self._unsent, self._received = b"", b""
        self.asked: _Asked | None = None
        self.has_answered = False
        self.states = 0
        self.full_until_s = 0.0
        self.dropped: deque[int] = deque()  # Any thread's garbage collection may add to it.
        connection.setblocking(False)

    def send(self, asked: _Asked) -> None:
        """Raises ConnectionError if it was dead already."""
        dropped = [self.dropped.popleft() for _ in range(len(self.dropped))]
        self.states -= len(dropped)
        frame = framed(Question(asked.number, asked.key.before, asked.key.tokens, dropped))
        self._unsent, self.asked = frame[self._connection.send(frame) :], asked

    def receive(self, wait_s: float) -> Answer | None:
        """None if the answer has not come in that time. Raises ConnectionError if it never will."""
        until_s = time.monotonic() + wait_s
        while len(self._received) < LENGTH_BYTES + int.from_bytes(self._received[:LENGTH_BYTES]):
            self._poll.register(self._connection, select.POLLOUT if self._unsent else select.POLLIN)
            if not self._poll.poll(1000 * max(0, until_s - time.monotonic())):
                return None
            if self._unsent:
                self._unsent = self._unsent[self._connection.send(self._unsent) :]
            elif part := self._connection.recv(_READ_BYTES):
                self._received += part
            else:
                raise ConnectionError
        answer, self._received, self.has_answered = _decode_answer(self._received[LENGTH_BYTES:]), b"", True
        self.full_until_s = time.monotonic() + FULL_FOR_S if answer.fullness > FULL else 0
        return answer

    def close(self) -> None:
        self._connection.close()


class _Parent:
    """The process from which helpers are forked. Sockets sent to it before it is ready wait their turn."""

    def __init__(self, vocabulary: bytes, helper_bytes: int) -> None:
        self._connection, theirs = socket.socketpair()
        self._connection.setblocking(False)
        with theirs:
            self._process = subprocess.Popen(
                [*PYTHON, "-m", helper_program.__name__, str(theirs.fileno()), str(helper_bytes)],
                stdin=subprocess.PIPE,
                pass_fds=[theirs.fileno()],
                env={**os.environ, "TOKENIZERS_PARALLELISM": "false", "OPENBLAS_NUM_THREADS": "1"},
                process_group=0,
            )
        threading.Thread(target=_write, args=(self._process.stdin, vocabulary), daemon=True).start()

    def fork(self) -> _Helper:
        """Raises OSError."""
        ours, theirs = socket.socketpair()
        with theirs:
            try:
                socket.send_fds(self._connection, [b"+"], [theirs.fileno()])
            except OSError:
                ours.close()
                raise
        return _Helper(ours)

    def kill(self) -> None:
        self._connection.close()
        with suppress(ProcessLookupError, PermissionError):
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()


def _write(pipe: IO[bytes], content: bytes) -> None:
    with suppress(BrokenPipeError), pipe:
        pipe.write(content)


class _Seat:
    """The place of one helper, and of those that replace it."""

    def __init__(self) -> None:
        self.helper: _Helper | None = None
        self.late_tenant: str | None = None
        self.apart_until_s = 0.0

    @property
    def asked(self) -> _Asked | None:
        return self.helper.asked if self.helper else None

    @property
    def is_full(self) -> bool:
        return self.helper is not None and time.monotonic() < self.helper.full_until_s

    @property
    def states(self) -> int:
        return self.helper.states if self.helper else 0


def _best_of(seats: list[_Seat]) -> _Seat:
    now_s = time.monotonic()
    return min(seats, key=lambda seat: (seat.is_full, max(seat.apart_until_s, now_s), seat.states))


class _RemoteState(LarkState):
    def __init__(self, pool: "GrammarPool", helper: _Helper, asked: _Asked, answer: Answer) -> None:
        self._pool, self._helper, self._tenant, self._number = pool, helper, asked.key.tenant, asked.number
        super().__init__(pool.end_tokens, is_reviewed=answer.is_reviewed)
        self._answer, self.following_s = answer, answer.following_s
        self.helper, self.fullness = id(helper), answer.fullness
        helper.states += 1

    def __del__(self) -> None:
        self._helper.dropped.append(self._number)

    @property
    def allowed(self) -> bytes:
        return self._answer.mask or self._after(()).allowed

    @property
    def forced(self) -> tuple[int, ...]:
        return self._answer.forced

    def _after(self, tokens: Sequence[int]) -> LarkState:
        return self._pool.ask(_Key(self._tenant, self._number, tuple(tokens)), self._helper)


def _error_in(answer: Answer) -> GrammarError | None:
    if not answer.is_allowed:
        return NotAllowed()
    return None if answer.error is None else GrammarError(answer.error)


class GrammarPool:
    """`start`, and `after` on its states, raise GrammarError, MustWait and StateLost."""

    def __init__(self, checkpoint: Checkpoint) -> None:
        self._checkpoint, self.end_tokens = checkpoint, frozenset(checkpoint.config.end_of_text)
        self._vocabulary = b""
        self._parent: _Parent | None = None
        self._helpers = helpers_within(math.inf, checkpoint.config.vocabulary)
        self._seats = [_Seat() for _ in range(self._helpers.seats)]
        self._numbers = itertools.count()
        self._outcomes: dict[_Key, LarkState | GrammarError | None] = {}  # A state, an error, or a death.
        self._spent_s: dict[str, float] = {}
        self._waited_s = 0.0

    def prepare(self, room_bytes: float) -> bool:
        """Keep all processes within this from now on, and start their parent. False if it is too little."""
        if (helpers := helpers_within(room_bytes, self._checkpoint.config.vocabulary)) != self._helpers:
            self.close()
            self._helpers, self._seats = helpers, [_Seat() for _ in range(helpers.seats)]
        if self._seats:
            self._started_parent()
        return bool(self._seats)

    def _started_parent(self) -> _Parent:
        """It is not waited for. Raises OSError."""
        self._vocabulary = self._vocabulary or packed(Vocabulary.of(self._checkpoint))
        self._parent = self._parent or _Parent(self._vocabulary, self._helpers.each_bytes)
        return self._parent

    def close(self) -> None:
        """End every process. The next question starts others."""
        if self._parent:
            self._parent.kill()
        self._parent = None
        for seat in self._seats:
            self._vacate(seat)

    @property
    def is_full(self) -> bool:
        return bool(self._seats) and all(seat.is_full for seat in self._seats)

    def replace(self, helper: int) -> None:
        """It has just answered, so no question is lost with it, and none is blamed."""
        log.info("a grammar helper stays full, so it is replaced, and its states will be rebuilt")
        for seat in self._seats:
            if id(seat.helper) == helper and not seat.asked:
                self._vacate(seat)

    def take_bill(self) -> Bill:
        """Since the last call."""
        bill, self._spent_s, self._waited_s = Bill(self._spent_s, self._waited_s), {}, 0.0
        return bill

    def start(self, tenant: str, grammar: str) -> LarkState:
        if not self._seats:
            raise GrammarError("this worker has no memory for grammars")
        return self.ask(_Key(tenant, grammar, ()), None)

    def ask(self, key: _Key, holder: _Helper | None) -> LarkState:
        """`holder` has the state before the tokens, unless that is a grammar's start."""
        for seat in self._seats:
            self._collect(seat, 0)
        if key not in self._outcomes:
            seat = self._seat_for(key.tenant, holder)
            began_s = time.monotonic()
            self._send(seat, key)
            self._collect(seat, MAX_WAIT_S)
            self._waited_s += min(time.monotonic() - began_s, MAX_WAIT_S)
            if key not in self._outcomes:
                self._set_apart(seat, key.tenant)
                raise MustWait
        if (outcome := self._outcomes.pop(key)) is None:
            raise HelperDied
        if isinstance(outcome, GrammarError):
            raise copy(outcome)  # Its own traceback would keep it, and these states, until a collection.
        return outcome

    def _seat_for(self, tenant: str, holder: _Helper | None) -> _Seat:
        now_s = time.monotonic()
        if any(seat.asked and seat.asked.key.tenant == tenant for seat in self._seats):
            raise MustWait
        own = [seat for seat in self._seats if seat.late_tenant == tenant and now_s < seat.apart_until_s]
        if not (free := [seat for seat in own or self._seats if not seat.asked]):
            raise MustWait
        if holder is None:
            return _best_of(free)
        for seat in free:
            if seat.helper is holder:
                return seat
        raise StateLost

    def _send(self, seat: _Seat, key: _Key) -> None:
        try:
            seat.helper = seat.helper or self._started_parent().fork()
            seat.helper.send(_Asked(key, next(self._numbers), time.monotonic()))
        except OSError:
            if seat.helper:
                self._vacate(seat)
            else:  # Somebody killed the parent, or there is no room for a process.
                self.close()
            raise StateLost from None

    def _collect(self, seat: _Seat, wait_s: float) -> None:
        if not ((helper := seat.helper) and (asked := helper.asked)):
            return
        try:
            answer = helper.receive(wait_s)
        except ConnectionError:
            log.warning("a grammar helper died, and its states will be rebuilt", tenant=asked.key.tenant)
            self._vacate(seat)
            return
        if answer:
            helper.asked = None
            self._record(
                asked.key, _error_in(answer) or _RemoteState(self, helper, asked, answer), answer.spent_s
            )
        elif helper.has_answered and time.monotonic() > asked.at_s + MAX_SILENCE_S:
            self._vacate(seat)
        elif time.monotonic() > asked.at_s + MAX_START_S:
            self.close()

    def _vacate(self, seat: _Seat) -> None:
        if asked := seat.asked:
            self._record(asked.key, None, min(time.monotonic() - asked.at_s, MAX_QUESTION_S))
            self._set_apart(seat, asked.key.tenant)
        if seat.helper:
            seat.helper.close()
        seat.helper = None

    def _set_apart(self, seat: _Seat, tenant: str) -> None:
        seat.late_tenant, seat.apart_until_s = tenant, time.monotonic() + APART_S

    def _record(self, key: _Key, outcome: LarkState | GrammarError | None, spent_s: float) -> None:
        self._outcomes[key] = outcome
        self._spent_s[key.tenant] = self._spent_s.get(key.tenant, 0) + spent_s
        if len(self._outcomes) > MAX_LATE_ANSWERS:  # Their streams have ended.
            del self._outcomes[next(iter(self._outcomes))]
