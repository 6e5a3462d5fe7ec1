"""What speculative decoding sends round the ring: a `Window` of rows goes out, and a `Verdict` comes back.

A *row* is one token on its way through the layers. It has a *position* in the text and a *slot* in the KV
cache. The two are equal until the draft tree branches, as siblings share a position but not a slot.
An *epoch* is one numbering of a sequence's slots. A rollback ends it.
"""

from typing import Annotated

from msgspec import Meta, Struct

from relay.backend.interface import Logprobs, Sampling
from relay.fields import Count, Id, Tokens

ParentOffset = Annotated[int, Meta(ge=1, lt=2**31)]


class SequenceHeader(Struct, frozen=True, array_like=True):
    """What a stage needs to take on a sequence."""

    limit_slots: Count
    sampling: Sampling
    prompt_length: Count
    text: Tokens  # The committed tokens, prompt first. Empty unless the sampling reads them.
    tenant: str = ""  # Who pays for the grammar's time, if there is one.


class Window(Struct, frozen=True, array_like=True, gc=False):
    """Rows of one sequence, for consecutive slots. Prompts, drafts and recovery all travel as windows."""

    sequence: Id
    epoch: Count
    start: Count  # The slot of tokens[0].
    tokens: Tokens
    committed_slots: (
        Count  # The committed offset: in this epoch, slots below it hold committed tokens, not drafts.
    )
    parent_offsets: tuple[ParentOffset, ...] | None = (
        None  # From each row to its parent. None for a plain run.
    )
    # Set on an epoch's first window, which is the rollback: keep `start` slots, the last of them
    # moved up from these slots of the epoch before.
    rollback: Tokens | None = None
    header: SequenceHeader | None = None
    keys_from: Count = 0
    keys: tuple[bytes, ...] = ()  # Prefix-cache keys of committed pages, from page `keys_from` on.
    wants_feedback: bool = False


class Verdict(Struct, frozen=True, array_like=True, gc=False):
    """True tokens: the accepted drafts' samples, ending in one that no draft so far has matched."""

    sequence: Id
    position: Count  # Of tokens[0], counting the prompt.
    tokens: Tokens
    logprobs: tuple[Logprobs, ...] = ()
    prompt_logprobs: tuple[Logprobs, ...] = ()  # With the output's first token, if they were asked for.


class Verified(Struct, frozen=True, array_like=True, gc=False):
    """A row on the true path, whose final state is in the feedback."""

    sequence: Id
    epoch: Count
    slot: Count
