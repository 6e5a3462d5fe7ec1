"""The interface between the ring and the model's arithmetic. Another backend would implement `Layers`.

A sequence's KV cache is an array of *slots*, each holding one *row*: one token's keys and values. Drafts form
a tree, so each row names its parent, and attends only to its ancestors and itself (tree attention). A row is
*in place* when its slot equals its position in the text; then so are all its ancestors.

What must always hold: a row's bits depend on the tokens on its path and on nothing else. Neither the batch,
the thread count nor the machine may change them.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from relay.grammar.interface import GetScores
from relay.grammar.spec import Grammar

Floats = NDArray[np.float32]
Ints = NDArray[np.int32]

PAGE_SLOTS = 16
SEGMENT_POSITIONS = 512  # Each has a softmax of its own. One head's keys and values stay in a core's cache.


class NonFiniteError(ArithmeticError):
    """Some rows' logits hold a NaN or an infinity, so no token was drawn."""

    def __init__(self, rows: Sequence[int]) -> None:
        super().__init__(f"the logits of rows {list(rows)} are not finite")
        self.rows = rows


class Sampling(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """How a request draws its tokens. With the tokens so far, this fixes the next one."""

    seed: int  # Unsigned, 64 bits.
    temperature: float = 1.0
    top_p: float = 1.0
    top_k: int | None = None
    min_p: float = 0.0
    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
    repetition_penalty: float = 1.0
    logit_bias: tuple[tuple[int, float], ...] = ()
    allowed_tokens: tuple[int, ...] = ()  # If there are any, no other is drawn. Never beside a grammar.
    logprobs: int | None = None  # How many of the likeliest tokens to report beside the drawn one.
    reports_states: bool = False  # Each of those reports also has the final hidden state.
    prompt_logprobs: int | None = None  # As `logprobs`, for each token of the prompt but its first.
    grammar: Grammar | None = None
    # For `min_tokens`: these are not drawn before that position, unless the grammar allows nothing else.
    stop_tokens: tuple[int, ...] = ()
    stop_from: int = 0

    @property
    def penalises(self) -> bool:
        return bool(self.presence_penalty or self.frequency_penalty or self.repetition_penalty != 1)

    @property
    def cuts_the_tail(self) -> bool:
        return self.top_p < 1 or self.top_k is not None or self.min_p > 0

    @property
    def reads_history(self) -> bool:
        return self.penalises or self.grammar is not None or self.prompt_logprobs is not None


class Logprobs(Struct, frozen=True, array_like=True):
    """The model's own log-probabilities, before any sampling setting."""

    drawn: float
    likeliest: tuple[tuple[int, float], ...]
    state: bytes = b""  # The final hidden state, encoded as in `relay.backend.feedback`.


Tenants = NDArray[np.int64] | None  # A number for the tenant of each row. None if all are of one.


class Draw(Struct, frozen=True):
    """One token to sample."""

    sampling: Sampling
    position: int  # Of the token being drawn, counting the prompt.
    prompt: Sequence[int] = ()  # This and `output` are needed only if `sampling.penalises`.
    output: Sequence[int] = ()
    allowed: bytes | None = None  # The grammar's mask: a bit for each token, the lowest first.
    # For a grammar with no mask. It is given the model's own draw, and returns the token that follows.
    review: Callable[[int, GetScores], int] | None = None
    # Likewise for a drafter: from the probabilities of its draws to those of the tokens that would follow.
    forecast: Callable[[dict[int, float], GetScores], dict[int, float]] | None = None


class Rows(NamedTuple):
    """The rows of one step, a column each. A parent is already in the cache, or earlier in the step."""

    sequences: Ints
    slots: Ints
    parent_offsets: Ints  # A row's parent is in `slot - offset`. In a plain chain every offset is 1.


class Layers(Protocol):
    """A range of a model's layers, with their paged KV cache and prefix cache."""

    @property
    def count(self) -> int:
        """How many layers these are."""

    @property
    def width(self) -> int:
        """The hidden size: how many floats one row's state has."""

    @property
    def row_bytes(self) -> int:
        """What one row's state takes on the wire."""

    @property
    def page_bytes(self) -> int:
        """What one page takes when it is exported."""

    @property
    def is_recurrent(self) -> bool:
        """Whether the model has recurrent layers, among these or not."""

    @property
    def efficient_rows(self) -> int:
        """A step of fewer rows spends much of its time fetching weights."""

    @property
    def vocabulary(self) -> int: ...

    @property
    def context(self) -> int:
        """The longest sequence that the model supports."""

    @property
    def taps(self) -> tuple[int, ...]:
        """Those of its layers whose outputs the drafter reads."""

    @property
    def capacity_pages(self) -> int:
        """Open sequences may hold this many pages between them. The caller keeps to it."""

    @property
    def max_sequences(self) -> int:
        """How many may be open, given the room for their recurrent states. The caller keeps to it."""

    @property
    def running_rows(self) -> float:
        """The size of the pass that is under way, or of the last, with long contexts counting for more.

        Any thread may read it.
        """

    def sequences_in(self, capacity_pages: int) -> int:
        """The `max_sequences` of any stage of this model whose cache has this many pages."""

    @property
    def used_pages(self) -> int:
        """Pages that an open sequence holds. Those kept only for the prefix cache do not count."""

    def open(self, limit_slots: int, keys: Sequence[bytes]) -> tuple[int, int]:
        """Start a sequence, reusing the cached pages that the leading `keys` name.

        Returns a handle for the sequence, and how many slots it found in the prefix cache.
        """

    def close(self, sequence: int) -> None: ...

    def embed(self, tokens: Ints) -> Floats:
        """The tokens' embeddings. Only the first range of layers has them."""

    def encode_rows(self, states: Floats) -> bytes:
        """Encode hidden states for the wire, without loss."""

    def decode_rows(self, encoded: bytes) -> Floats:
        """From a whole number of `row_bytes`."""

    def settle(self, sequence: int, slot: int) -> None:
        """Say that the rows on this slot's path are committed, and that those after it may be rolled back.

        Until this is called, every row is taken to be committed. It decides only speed: a recurrent layer
        must run some rows again to go back on one that it took to be committed.
        """

    def resumable(self, sequence: int, length: int) -> int:
        """The slot from which rows would in truth be run, after a rewind to `length` committed rows in place.

        That is `length`, unless a recurrent layer has passed it, and so must go back to a state that it kept.
        """

    def conclude(self, sequence: int, length: int) -> None:
        """Say that its first `length` rows are committed and in place, and that no more will be run.

        A recurrent layer then catches up with them, as far as a hit could reach.
        """

    def run(self, rows: Rows, states: Floats) -> Floats:
        """Run rows through the layers, writing their slots. A slot with no descendant may be skipped.

        The same rows may be run again. A NaN or an infinity anywhere in a row must reach its output.
        """

    def run_by_layer(self, rows: Rows, x: Floats) -> Iterator[float]:
        """Likewise, turning `x` into the outputs. After each layer it yields the share that is done.

        Meanwhile other sequences may run. If one of its own is closed, it must not be resumed.
        """

    def recall(self, sequence: int, start: int, stop: int) -> Floats:
        """What `run` returned for these slots, which are in place, without running them again."""

    def read_taps(self, sequences: Ints, slots: Ints) -> NDArray[np.uint8]:
        """For each of these rows, which have been run, the outputs of `taps`.

        See `relay.backend.feedback`.
        """

    def rewind(self, sequence: int, length: int, moved: Sequence[int]) -> None:
        """Roll back to `length` slots, all in place.

        The last of them are moved from the ascending slots `moved`.
        """

    def cache_pages(self, sequence: int, first_page: int, keys: Sequence[bytes]) -> list[bytes]:
        """Add full pages of committed rows to the prefix cache. They must be in place, and never change.

        Returns the keys of all that was added. Recurrent states are among it, in pieces the size of a page.
        """

    def refresh(self, keys: Sequence[bytes]) -> list[bytes]:
        """Make what `open` needs for a hit on all these pages the last to be evicted.

        Returns the keys of what it lacks.
        """

    def attached(self, keys: Sequence[bytes]) -> tuple[list[bytes], list[bytes]]:
        """The keys of what it holds beside these pages: for shorter hits, and for the longest."""

    def held_pages(self, keys: Sequence[bytes], is_stored: Callable[[bytes], bool]) -> int:
        """How many come before the first that is neither cached nor stored. They need not be consecutive."""

    def reachable(self, keys: Sequence[bytes], is_stored: Callable[[bytes], bool]) -> int:
        """How many of these pages `open` would find, if all that is stored elsewhere were imported."""

    def pin(self, keys: Sequence[bytes]) -> dict[bytes, int]:
        """Keep those of these pages that are cached from being evicted. They count as used."""

    def unpin(self, pins: Mapping[bytes, int]) -> None: ...

    def forget(self, keys: Sequence[bytes]) -> None:
        """Take these pages out of the prefix cache. Sequences that hold them keep them."""

    def export_pages(self, keys: Sequence[bytes]) -> tuple[list[bytes], bytes]:
        """Those of `keys` that are cached, and their pages' contents."""

    def import_pages(self, keys: Sequence[bytes], contents: bytes) -> None:
        """Cache pages that the same layers exported elsewhere. Raises ValueError if the size is wrong."""

    def sample(self, states: Floats, draws: Sequence[Draw]) -> tuple[list[int], list[Logprobs | None]]:
        """Apply the LM head to the last range's outputs, and draw a token from each.

        Raises NonFiniteError.
        """


def pages_for(slots: int) -> int:
    return -(-slots // PAGE_SLOTS)
