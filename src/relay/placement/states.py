"""The states of one generation of a ring, what moves it between them, and what each allows.

Load is no state and no event. A busy ring goes on answering, so it stays `SERVING` however long its queue.
"""

from enum import StrEnum, auto
from typing import Literal, NamedTuple

# Why a stream is placed on a ring. A hedge or a move is a second placement, while the first still stands.
Purpose = Literal["start", "recover", "hedge", "move"]


class State(StrEnum):
    STARTING = auto()  # No batch has been round it yet.
    SERVING = auto()
    STRAGGLING = auto()
    QUIET = auto()  # It may only be in a long step, so nothing changes but that the planner listens.
    STALLED = auto()
    DOWN = auto()


class Seen(StrEnum):
    ANSWER = auto()  # A batch came back.
    SLOW_ANSWER = auto()  # Likewise, but one stage has been a straggler for `straggle_s`.
    PAUSE = auto()  # None has come back for `unheard_s`.
    OVERDUE = auto()  # None is coming back, and a token is overdue. Or our link to the first stage closed.
    SILENCE = auto()  # None has come back for `confirm_s`, or for three timeouts if that is longer.


_ANSWERS = {Seen.ANSWER: State.SERVING, Seen.SLOW_ANSWER: State.STRAGGLING}
_FAILURES = {Seen.OVERDUE: State.STALLED, Seen.SILENCE: State.DOWN}

# Whatever is not listed changes nothing.
TRANSITIONS: dict[State, dict[Seen, State]] = {
    State.STARTING: _ANSWERS | {Seen.SILENCE: State.DOWN},
    State.SERVING: _ANSWERS | _FAILURES | {Seen.PAUSE: State.QUIET},
    State.STRAGGLING: _ANSWERS | _FAILURES,
    State.QUIET: _ANSWERS | _FAILURES,
    State.STALLED: _ANSWERS | _FAILURES,
    State.DOWN: _ANSWERS,
}


class Policy(NamedTuple):
    takes: tuple[Purpose, ...]
    left_by: Purpose | None  # How its streams go to other rings.
    is_up: bool  # It counts for `/health`.
    is_blameless: bool  # The planner takes none of its stages for dead, whatever their neighbours say.


POLICIES = {
    State.STARTING: Policy(("recover",), None, is_up=False, is_blameless=False),
    State.SERVING: Policy(("start", "recover", "hedge", "move"), None, is_up=True, is_blameless=True),
    State.STRAGGLING: Policy(("start", "recover", "hedge"), "move", is_up=True, is_blameless=True),
    State.QUIET: Policy(("start", "recover", "hedge", "move"), None, is_up=True, is_blameless=False),
    State.STALLED: Policy((), "hedge", is_up=True, is_blameless=False),
    State.DOWN: Policy((), "recover", is_up=False, is_blameless=False),
}
