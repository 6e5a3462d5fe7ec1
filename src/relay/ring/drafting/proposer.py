"""What the head asks of whatever decides its drafts. The base class never drafts: speculation off."""

from collections import abc
from typing import NamedTuple

from relay.backend.interface import Ints
from relay.ring.cache import Ran
from relay.ring.machine import Work
from relay.ring.messages import Verdict, Verdicts, Window
from relay.ring.sequence import Sequence


class Wants(NamedTuple):
    """What a window asks of the tail, besides a verdict."""

    draft: bool = False
    feedback: bool = False


class Review(NamedTuple):
    """The early head's work on one step."""

    noting: Work = Work()
    drafting: Work = Work()


class Proposer:
    price = 1.0

    def begin(self, sequence: Sequence) -> None:
        """The sequence has been admitted, and allows speculation."""

    def end(self, sequence: Sequence) -> None: ...

    def absorb(self, verdicts: Verdicts) -> None:
        """Take the tail's feedback, before its verdicts are applied."""

    def learn(self, sequence: Sequence, token: int) -> None:
        """A true token is about to be committed."""

    def on_verdict(self, sequence: Sequence, verdict: Verdict) -> None:
        """Its tokens have been committed."""

    def fill(self, room: int, backlog_s: float, taken: dict[Sequence, None], now_s: float) -> None:
        """Add up to `room` drafts to the next windows, and their sequences to `taken`.

        `backlog_s` is how long the oldest prompt may have waited by the time that it has left.
        """

    def wants(self, sequence: Sequence) -> Wants:
        """For the sequence's window in this step."""
        return Wants()

    def review(self, windows: abc.Sequence[Window], tokens: Ints, ran: Ran) -> Review:
        """The step's windows have been run, so the early head can remember them, and draft on."""
        return Review()

    def doomed(self, windows: abc.Sequence[Window]) -> list[int]:
        """After `review`: how many rows at the end of each window are not worth sending."""
        return [0] * len(windows)
