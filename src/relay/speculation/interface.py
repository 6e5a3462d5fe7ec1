"""The interface of a drafter, which runs on the first stage and proposes draft tokens.

To add one, subclass `Drafter` and write `draft`. A drafter cannot change an answer, since every draft is
verified. It only proposes: the draft budget decides which of its candidates are sent.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import NamedTuple

from relay.backend.interface import Draw, Floats, Ints, Rows, Tenants

CANDIDATES = 4


class Path(NamedTuple):
    """All the tokens that lead to a row, its own included: `text`, and then `drafts`."""

    text: Sequence[int]  # The committed tokens. It is the same list, growing, for all the sequence's life.
    drafts: Sequence[int]
    reading_budget: float = math.inf  # What reading the text may cost, in the units of `draft_share`.
    tenant: int = 0  # As in `Hints.tenants`.


class Hints(NamedTuple):
    """Each row's context: prompt lookup's suggestion, and on request all the tokens that lead to the row."""

    tokens: Ints  # The token that followed the longest earlier match.
    lengths: Ints  # Of that match. Zero where nothing matches; the token then means nothing.
    # Returns each row's `Path`. It is a function because building them is slow, and few drafters need them.
    get_paths: Callable[[], Sequence[Path]] = lambda: ()
    tenants: Tenants = None  # Nothing that a drafter keeps of one's text may show in another's drafts.
    reading_budget: float = math.inf  # As in `Path`, for what one pass reads of all its texts.


class Candidates(NamedTuple):
    """For each row, up to `CANDIDATES` proposals for the next token, best first."""

    tokens: Ints  # Shape (rows, candidates).
    probabilities: Floats  # That each is right. A low probability keeps a candidate from being sent.
    # Only for the testbed's modelled cost. A draft model that had to catch up on the text ran this many more
    # rows than it was asked about. Leave it at zero otherwise.
    extra_rows: int = 0


class Feedback(NamedTuple):
    """The served model's true states at some committed rows. Each field has an entry for each row."""

    sequences: Ints  # With `slots`, its place in the first stage's KV cache.
    slots: Ints
    states: Floats  # The outputs of the drafter's `taps`, as `[row, tap, column]` in the layers' order.
    texts: Sequence[Sequence[int]] = ()  # As in `Path`.
    positions: Sequence[int] = ()


class Drafter(ABC):
    """Only `draft` is required. The other methods are for a drafter with a KV cache of its own."""

    description = "a drafter"  # Shown by `relay status`.
    taps: tuple[int, ...] = ()  # The layers whose outputs `absorb` is to be given.
    lead_in_rows = 0  # For how many of a prompt's last rows it wants them too.
    # If its `draft` reads only `hints` and `draws`, it may be run before the stage, with no rows or states,
    # for up to this many levels of a tree.
    levels_ahead = 0
    # What `draft` and `note` cost for a row, as a share of what one of the model's layers costs.
    draft_share = 0.0
    note_share = 0.0

    @property
    def running_rows(self) -> float:
        """As in `Layers`, if a pass may be far larger than the rows that it is asked about."""
        return 0

    @abstractmethod
    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        """Propose the token after each of some rows that the first stage has just run.

        Each argument has one entry for each row: its place in the KV cache, its own token, the first stage's
        hidden state for it, prompt lookup's suggestion, and how the next token will be sampled.
        - A draft is accepted only if it equals that sample. So a drafter does best if it samples with the
          request's own noise, which the `Draw` fixes: see `relay.backend.sampler`.
        - The answer replaces prompt lookup's candidates for these rows. So a drafter that has nothing better
          should return the token in `hints`.
        - For earlier tokens, call `hints.get_paths()`.
        - It is called only for rows that are worth its cost, and only with `--speculation adaptive`.
        """

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        """Store rows that the stage has just run, prompts included, for later drafts to attend to."""

    def skip(self, rows: Rows) -> None:
        """Called instead of `note` when the ring is too busy. Later drafts must do without these rows."""

    def absorb(self, feedback: Feedback) -> None:
        """Take the states of rows that have been accepted."""
