"""All that the ring knows of the drafters.

Nothing here can change an answer: a bad draft costs a row, and that is all. Drafts use the
request's own sampling noise, so a drafter that knew the model's logits would never miss.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from relay.backend.interface import Draw, Floats, Ints, Rows

CANDIDATES = 4
MAX_AHEAD = 3


class Path(NamedTuple):
    """The tokens that lead to a row, its own included."""

    text: Sequence[int]  # The sequence's committed tokens: one list for all its life, which only grows.
    keys: Sequence[bytes]  # Of the text's pages in the prefix cache.
    drafts: Sequence[int]


class Hints(NamedTuple):
    """For each row, what followed the longest earlier match of its path, and that match's length."""

    tokens: Ints
    lengths: Ints  # Zero where nothing matches; the token then means nothing.
    get_paths: Callable[[], Sequence[Path]] = tuple  # For a drafter that reads the paths themselves.


class Ahead(NamedTuple):
    """For each row, up to `MAX_AHEAD` tokens to follow its first choice. Each chance assumes those before."""

    tokens: Ints
    chances: Floats


class Candidates(NamedTuple):
    """For each row, `CANDIDATES` drafts at the next token, best first, and the chance that each is right."""

    tokens: Ints
    chances: Floats
    ahead: Ahead | None = None
    extra_rows: int = 0  # How many more rows the pass ran than it was asked about; it may be fewer.


class Drafter(Protocol):
    """Drafts the token after a row from the first stage's output. Its memory lives in the stage's pages."""

    @property
    def description(self) -> str:
        """For `relay status`."""

    @property
    def note_share(self) -> float:
        """The share of one layer's weights that `note` runs."""

    @property
    def draft_share(self) -> float:
        """The share of one layer's weights that `draft` runs."""

    def note(self, rows: Rows, tokens: Ints, states: Floats) -> None:
        """Remember rows that the stage has just run, for later drafts to attend to."""

    def skip(self, rows: Rows) -> None:
        """Instead of `note`, at no cost: later drafts do without these rows."""

    def absorb(self, sequences: Ints, slots: Ints, feedback: bytes) -> None:
        """Learn from the last stage's feedback on these slots. Raises ValueError if the size is wrong."""

    def draft(
        self, rows: Rows, tokens: Ints, states: Floats, hints: Hints, draws: Sequence[Draw]
    ) -> Candidates:
        """Draft after some of the rows just noted."""
