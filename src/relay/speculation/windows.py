"""What speculative decoding sends round the ring: a `Window` of rows goes out, and a `Verdict` comes back.

A *row* is one token on its way through the layers. It has a *position* in the text and a *slot* in the KV
cache. The two are equal until the draft tree branches, as siblings share a position but not a slot.
An *epoch* is one numbering of a sequence's slots. A rollback ends it.
"""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from relay.backend.interface import Logprobs, Sampling
from relay.fields import Count, Id, PageKeys, Tokens

ParentOffset = Annotated[int, Meta(ge=1, lt=2**31)]
MAX_LEAD_IN_ROWS = 256  # The most rows of earlier steps whose taps one step may ask for.


class SequenceHeader(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """What a stage must know to start on a sequence. It travels with the sequence's first window."""

    limit_slots: Count  # The most KV cache slots that the sequence can ever use.
    sampling: Sampling
    prompt_length: Count
    text: Tokens  # The committed tokens, prompt first. Empty unless the sampling reads them.
    tenant: str = ""  # Who pays for the grammar's time, if there is one.
    refused_at: Count | None = None  # The position at which a dropped trial began.


class Window(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """One sequence's rows in one step, for consecutive slots.

    Prefill chunks, decoded tokens, draft trees and recovery all travel as windows.
    """

    sequence: Id
    epoch: Count
    start: Count  # The slot of tokens[0].
    tokens: Tokens
    committed_slots: Count  # In this epoch, slots below this hold committed tokens; the rest hold drafts.
    # The shape of the tree: the parent of the row in `slot` is in `slot - offset`. None means a plain chain.
    parent_offsets: tuple[ParentOffset, ...] | None = None
    # None, except on an epoch's first window, which is how a rollback travels. The stage then discards
    # everything from `start` on. The tuple lists the old slots of accepted rows that sit past their
    # positions, which the stage first moves down to end just before `start`. It is empty if no row need move.
    rollback: tuple[Count, ...] | None = None
    header: SequenceHeader | None = None
    keys_from: Count = 0
    keys: PageKeys = ()  # Prefix-cache hashes of committed pages, from page `keys_from` on.
    # The drafter wants the taps of the accepted rows from this slot on: see `relay.ring.feedback`.
    tapped_from: Count | None = None
    root: Count = 0  # The slot of the newest committed token that has been sent. Later rows descend from it.
    taps: bytes = b""  # For each of `tapped_slots`, those of the middle stages that it has passed.

    @property
    def tapped_slots(self) -> range:
        return (
            range(0) if self.tapped_from is None else range(self.tapped_from, self.start + len(self.tokens))
        )


class Verdict(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """The tokens that the last stage has sampled along the accepted path.

    All but the last matched a draft. The last is the bonus token, though a draft still in flight may match
    it.
    """

    sequence: Id
    position: Count  # Of tokens[0], counting the prompt.
    tokens: Tokens
    logprobs: tuple[Logprobs, ...] = ()
    prompt_logprobs: tuple[Logprobs, ...] = ()  # With the output's first token, if they were asked for.
    tentative: tuple[Count, ...] = ()  # Under a grammar, how many tokens are tentative after each of these.
    steered: tuple[Count, ...] = ()  # The positions of those that replace a draw which the grammar refused.


class Halt(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The sequence's grammar gives no token at this position."""

    sequence: Id
    position: Count
    why: Literal["trial_dropped", "too_costly", "dead_end"]


class Verified(Struct, frozen=True, array_like=True, gc=False):
    """Names an accepted row whose taps are being sent back to the drafter."""

    sequence: Id
    epoch: Count
    slot: Count
    position: Count
