"""The terms on which a request comes to be placed, and the reasons for which it can fail."""

from enum import StrEnum
from typing import NamedTuple


class Reason(StrEnum):
    FULL = "full"  # Before admission: 429. After it, it has waited too long behind others to begin.
    UNAVAILABLE = "unavailable"  # Before admission: 503.
    TOO_LARGE = "too_large"  # Before admission: 400. After it, it has filled `Record.room_slots`: `length`.
    CACHE_TOO_SMALL = "cache_too_small"  # It outgrew a cache that had shrunk, and none larger came in time.
    INVALID_JOB = "invalid_job"  # Before admission: 400. A first stage found what the gateway had missed.
    NON_FINITE = "non_finite"  # However often it was run again, the model gave a NaN or an infinity.
    GRAMMAR_TOO_COSTLY = "grammar_too_costly"  # It compiled, but passed a limit part of the way through.
    INVALID_OUTPUT = "invalid_output"  # Its grammar allows no token after what has been written.
    HARMFUL = "harmful"  # A ring failed again and again at one of its tokens, and worked without it.
    STALLED = "stalled"  # No ring took the stream up again before its deadline.
    SHUTDOWN = "shutdown"  # The gateway's time to drain ran out.


class Terms(NamedTuple):
    """What a stream brings to a coordinator, from its front and from any coordinator that has had it."""

    silent_s: float = 0  # How long its client has been waiting for a token.
    room_slots: int = 0  # The context that it was admitted to, if that is known.
    queued_s: float | None = 0  # Its time behind others. None once `--max-queue-s` no longer applies to it.
    was_queued: bool = False  # At another coordinator, so it is no new request.
    is_accepted: bool = False
    request: str = ""  # The same for all the choices of one.
    stalled_s: float = 0  # How much of `--stall-s` it has used up.
    was_running: bool = False  # It had a place on a ring, and keeps it. A client's `resume` had none.


NEW = Terms()
