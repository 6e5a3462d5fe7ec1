"""What the head asks of whatever decides its guesses. The base class never guesses: speculation off."""

from collections.abc import Sequence
from typing import NamedTuple

from relay.backend.interface import Ints
from relay.ring.attempt import Attempt
from relay.ring.cache import Ran
from relay.ring.machine import Work
from relay.ring.messages import Verdict, Verdicts, Window


class Wants(NamedTuple):
    """What a window asks of the tail, besides a verdict."""

    guess: bool = False
    feedback: bool = False


class Review(NamedTuple):
    """The early head's work on one step."""

    noting: Work = Work()
    guessing: Work = Work()


class Guesser:
    price = 1.0

    def begin(self, attempt: Attempt) -> None:
        """The attempt has been admitted, and allows speculation."""

    def end(self, attempt: Attempt) -> None: ...

    def absorb(self, verdicts: Verdicts) -> None:
        """Take the tail's feedback, before its verdicts are applied. Raises ProtocolError."""

    def learn(self, attempt: Attempt, token: int) -> None:
        """A true token is about to be committed."""

    def on_verdict(self, attempt: Attempt, verdict: Verdict) -> None:
        """Its tokens have been committed."""

    def fill(self, room: int, backlog_s: float, taken: dict[Attempt, None], now_s: float) -> None:
        """Add up to `room` guesses to the next windows, and their attempts to `taken`.

        `backlog_s` is how long the oldest prompt may have waited by the time that it has left.
        """

    def wants(self, attempt: Attempt) -> Wants:
        """For the attempt's window in this step."""
        return Wants()

    def review(self, windows: Sequence[Window], tokens: Ints, ran: Ran) -> Review:
        """The step's windows have been run, so the early head can remember them, and guess on."""
        return Review()

    def doomed(self, windows: Sequence[Window]) -> list[int]:
        """After `review`: how many rows at the end of each window are not worth sending."""
        return [0] * len(windows)
