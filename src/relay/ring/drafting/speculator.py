"""All that the scheduler and the first stage know of speculation: the calls of a `Speculator`.

A sequence is `open`ed and `close`d. Each step is `plan`ned, recorded by `on_step`, and paid for by
`on_drafted`. Verdicts go through `match` and `on_commit`.

This class is also speculation switched off: it plans no drafts, and keeps nothing. With speculation on it is
a `TreeSpeculator`.
"""

import math
from collections.abc import Callable, Container, Mapping
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

from msgspec.structs import replace

from relay.grammar.constraint import Constraint
from relay.ring.messages import DraftLimit, RingStatus, Verdicts
from relay.ring.sequence import Sequence
from relay.speculation.config import SpeculationConfig
from relay.speculation.interface import Candidates, Drafter, Path
from relay.speculation.tree.forest import Drafts, Outcome
from relay.speculation.tree.queries import Queries
from relay.speculation.windows import Verified, Window

RunDrafter = Callable[[Queries, list[Path], float], Candidates]  # See `ModelRunner.draft_ahead`.


class Drafting(NamedTuple):
    """Speculation's part of one step. Sequences go by their numbers."""

    drafts: Mapping[int, Drafts] = {}
    noted: Container[int] = ()  # The sequences whose rows the drafter is to note.
    tapped_from: Mapping[int, int | None] = {}  # See `Sequence.tap`.
    queries: Queries | None = None  # The rows after which the drafter is to propose tokens.
    get_paths: Callable[[], list[Path]] = list  # The token paths to those rows, computed only if asked for.
    reading_budget: float = math.inf  # See `Hints`.
    draft_rows: float = 0  # By their weight.


NO_DRAFTING, NO_DRAFTS = Drafting(), Drafts()  # Of a step, and of one window.


class Speculator:
    takes_drafter = False
    timer: AbstractContextManager[None] = nullcontext()  # For the work that others do for speculation.

    def __init__(self, config: SpeculationConfig) -> None:
        self._config, self._description = config, config.describe(None)
        self._price = 1.0

    def use_drafter(self, drafter: Drafter | None, run_ahead: RunDrafter) -> None:
        """Switch drafters from the next step on. Drafts in flight stay valid."""

    def on_pass(self, rows: int, seconds: float) -> None:
        """The drafter has run this many rows."""

    def open(self, sequence: Sequence, now_s: float) -> None:
        """The sequence has its number and its first pages."""

    def close(self, sequence: Sequence) -> None:
        """The sequence has ended, or has been preempted."""

    def limit(self, sequence: Sequence) -> None:
        """The sequence's grant of KV cache may have changed, or its need of a rollback."""

    def on_rebuild(self, sequence: Sequence) -> None:
        """The sequence's rows in flight have been abandoned."""

    def on_free(self, now_s: float) -> None:
        """The first stage could begin a step."""

    def has_just_stopped(self, now_s: float) -> bool:
        """Whether streams may still be bunched behind drafts that are no longer sent."""
        return False

    def plan(self, rows: dict[int, int], room: int, left: int, fetching: int, now_s: float) -> Drafting:
        """For a step with these committed `rows`, which have `left` this much of its `room`.

        This many of the sequences are `fetching` stored pages.
        """
        return NO_DRAFTING

    def plan_chunk(self) -> Drafting:
        """For a chunk of a long prompt, which has no drafts."""
        return NO_DRAFTING

    def on_step(
        self, windows: tuple[Window, ...], rows: dict[int, int], drafting: Drafting, now_s: float
    ) -> None:
        """The step has been decided, and the token budget has been charged for it."""

    def take_candidates(self, drafting: Drafting, candidates: Candidates | None) -> None:
        """The drafter's answers to the step's queries compete for the next step."""

    def on_drafted(
        self, windows: tuple[Window, ...], drafting: Drafting, noted: int, drafted: int, now_s: float
    ) -> None:
        """The step has been run, and the drafter has `noted` and `drafted` after this many rows."""

    def text_to_feed(self, row: Verified) -> list[int] | None:
        """The text of a row whose taps have come. None if the drafter is to do without them."""
        return None

    def on_trip(self, trip_s: float | None, message: Verdicts, now_s: float) -> None:
        """A batch has come back. It has no `trip_s` if it was not timed."""

    def match(self, tokens: list[tuple[int, int]], now_s: float) -> list[Outcome]:
        """Match verified tokens, given in order as `(sequence, token)`, with the drafts in flight."""
        return [Outcome()] * len(tokens)

    def on_commit(self, sequence: Sequence, tokens: int, now_s: float) -> None:
        """The sequence has taken this many of those."""

    def constraint_of(self, sequence: int) -> Constraint | None:
        """The grammar that guides the sequence's drafts, which a lone stage's verifier shares."""
        return None

    def report(self, status: RingStatus) -> RingStatus:
        """The status, with speculation's part filled in."""
        return replace(status, price=self._price, drafter=self._description, draft_limit=self._draft_limit())

    def _draft_limit(self) -> DraftLimit:
        return "off"
