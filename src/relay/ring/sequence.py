"""The first stage's record of one request: its committed text, and how its rows are numbered in this epoch.

`cut_window` sends rows and `commit` takes verified tokens. A reject is handled in `_move_root`, which opens a
new epoch; the next window then tells every stage to roll back. The drafts themselves are in
`relay.speculation.tree`.

What must always hold: either the newest committed token is in flight, as the root of the draft tree, or
committed rows are waiting to be sent. Tentative tokens count as committed here: see `trial`.
"""

from array import array
from collections.abc import Iterable
from hashlib import blake2b
from typing import Literal

from relay.backend.interface import PAGE_SLOTS
from relay.fields import Tokens, offsets_within
from relay.grammar.trials import MAX_TRIAL_TOKENS
from relay.ring.checks import SPARE_SLOTS
from relay.ring.interface import GatewayId
from relay.ring.messages import Commit, Ending, Submit, Tally, TraceEvent
from relay.ring.sizes import header_bytes
from relay.ring.trial import Trial
from relay.speculation.tree.forest import Drafts, Outcome
from relay.speculation.windows import SequenceHeader, Verdict, Window

_KEY_BYTES = 16
_HASHES = {kind: blake2b(digest_size=_KEY_BYTES, person=kind) for kind in (b"tenant", b"page")}
# Accepted rows that are out of place enter no cache, and reach no disk or twin, until a rollback moves them.
MAX_MOVED_ROWS = 256
# If a stage lacks a text's pages, the rows after them are sent in vain. Of a text this short, that is much.
RESENT_SLOTS = 8 * PAGE_SLOTS


def _key(kind: bytes, contents: bytes) -> bytes:
    """Each kind is hashed differently.

    Otherwise a tenant could choose a name that collides with another's page.
    """
    digest = _HASHES[kind].copy()
    digest.update(contents)
    return digest.digest()


def extend_keys(keys: list[bytes], tenant: str, text: list[int] | Tokens, slots: int) -> list[bytes]:
    """Add those that `keys` lacks, for the full pages in the text's first `slots`."""
    start, stop = len(keys) * PAGE_SLOTS, slots - slots % PAGE_SLOTS
    if start >= stop:
        return keys
    key = keys[-1] if keys else _key(b"tenant", tenant.encode(errors="surrogatepass"))
    tokens = array("i", text[start:stop])
    contents, page_bytes = tokens.tobytes(), PAGE_SLOTS * tokens.itemsize
    for page in range((stop - start) // PAGE_SLOTS):
        keys.append(key := _key(b"page", key + contents[page * page_bytes : (page + 1) * page_bytes]))
    return keys


class Sequence:
    def __init__(
        self, number: int, gateway: GatewayId, submit: Submit, tally: Tally, now_s: float, most_slots: int = 0
    ) -> None:
        """`most_slots` is the longest text that the ring can hold."""
        self.number, self.gateway, self.ticket, self.job = number, gateway, submit.ticket, submit.job
        self.text = [*self.job.prompt, *submit.committed]
        self.total = len(self.job.prompt) + self.job.max_tokens
        self.trial: Trial | None = None
        if (grammar := self.job.sampling.grammar) and grammar.form:
            self.trial = Trial(len(submit.committed), self.job.max_tokens)
            # A trial is decided even past `max_tokens`, so that a limit changes no token before it.
            self.total = max(self.total, min(self.total + MAX_TRIAL_TOKENS, most_slots))
        self.limit_slots = self.total + SPARE_SLOTS
        self.epoch = 0
        self.slots = 0  # How many slots this epoch's windows have used.
        self.last_serial = 0  # Of the batch that took the latest window.
        self.root_serial = 0  # Its newest committed token, if it is in flight, left in this batch or before.
        self.cached_tokens = 0  # What the prefix cache has of it, or will have once it is loaded.
        self.can_wait, self._lacks_pages = submit.can_wait, submit.lacks_pages
        self.waiting_from_s = now_s - submit.waited_s  # For pages. It stays as it is once it has them.
        self._first_length = len(self.text)
        self.next_tapped = 0  # The position whose taps would continue those that have come.
        self._was_tapped = self._has_lead_in = False
        self._has_root = False
        self._trace: list[TraceEvent] = []
        self._tally, self._began_s = tally, now_s
        self._committed_slots = 0  # As this epoch's windows state it.
        # Slots of accepted rows that the next rollback must move to their positions.
        self._moved: list[int] = []
        self._rollback: tuple[int, ...] | None = None  # For the next window, if it opens an epoch.
        self._header_due = False
        self._keys: list[bytes] = []
        self._keys_sent = self._keys_sent_before = 0  # How many, so far and when this epoch began.

    @property
    def has_begun(self) -> bool:
        """Whether its client is mid-stream. Such a sequence is prefilled first, unless it can wait."""
        return self.has_output and not self.can_wait

    @property
    def is_late(self) -> bool:
        """It has begun, or is a prompt that has lost its pages and waited its turn at the gateway."""
        return (self.has_output or self._lacks_pages) and not self.can_wait

    @property
    def has_output(self) -> bool:
        return len(self.text) > len(self.job.prompt)

    @property
    def was_resumed(self) -> bool:
        return self._first_length > len(self.job.prompt)

    @property
    def is_scoring(self) -> bool:
        """Whether each of its waiting rows, cached or not, will cost the last stage the LM head."""
        return self.job.sampling.prompt_logprobs is not None and not self.has_output

    @property
    def has_advanced(self) -> bool:
        """Whether it has gained a token since it was given pages."""
        return len(self.text) > self._first_length

    @property
    def is_new(self) -> bool:
        """Whether it has yet to send a window."""
        return not self.last_serial

    @property
    def finished(self) -> bool:
        return self.trial.committed >= self.job.max_tokens if self.trial else len(self.text) >= self.total

    @property
    def is_out_of_room(self) -> bool:
        return len(self.text) >= self.total and not self.finished

    @property
    def unsent(self) -> int:
        """How many committed rows are waiting to be sent."""
        return 0 if self._has_root else len(self.text) - self.slots

    @property
    def reach(self) -> int:
        """The slots in use up to its newest committed token. Branches may put that past its position."""
        return max(len(self.text), self._moved[-1] + 1 if self._moved else 0)

    @property
    def header_bytes(self) -> int:
        """The size of what its next window will carry besides rows."""
        if not self._header_due:
            return 0
        text_tokens = len(self.text) if self.job.sampling.reads_history else 0
        return header_bytes(self.job.sampling, text_tokens, len(self.text) // PAGE_SLOTS)

    def tokens_to_come(self, answer_tokens: float) -> float:
        """How many more it should gain, if its answer is as long as the usual one."""
        return max(min(self.total, len(self.job.prompt) + answer_tokens) - len(self.text), 0)

    def keys(self) -> list[bytes]:
        """A prefix-cache key for each full page of committed rows that are in place. Tenants share none."""
        slots = self._committed_slots if self._moved else len(self.text)
        return self._keys_up_to(slots) if slots // PAGE_SLOTS > len(self._keys) else self._keys

    def _keys_up_to(self, slots: int) -> list[bytes]:
        return extend_keys(self._keys, self.job.tenant, self.text, slots)

    @property
    def needs_rollback(self) -> bool:
        """It is then to get no more drafts, so that its tree runs out, and the next token opens an epoch."""
        return len(self._moved) >= MAX_MOVED_ROWS

    def ending(self) -> Ending | None:
        """None if accepted drafts have filled no page since the last committed row was sent."""
        if self._rollback is None:  # The newest token's own row may still be on its way.
            epoch, length, moved = self.epoch, min(self.slots, len(self.text) - 1), tuple(self._moved[:-1])
        else:
            epoch, length, moved = self.epoch - 1, self.slots, self._rollback
        if (pages := length // PAGE_SLOTS) <= self._committed_slots // PAGE_SLOTS or self._header_due:
            return None
        first = min(self._keys_sent, self._keys_sent_before)
        return Ending(self.number, epoch, length, moved, first, tuple(self._keys_up_to(length)[first:pages]))

    def successor(self, now_s: float) -> "Sequence":
        """The sequence that goes on after preemption or a `Halt`. It is numbered when it starts."""
        output = self.text[len(self.job.prompt) :]
        if trial := self.trial:
            output[trial.committed :] = trial.tokens
        submit = Submit(0, self.ticket, self.job, tuple(output), can_wait=True)
        successor = Sequence(self.number, self.gateway, submit, self._tally, self._began_s, self.total)
        successor.trial = trial
        successor.waiting_from_s = now_s if self.has_advanced else self.waiting_from_s
        return successor

    def rebuild(self, held: int) -> None:
        """Open an epoch that resends the text, assuming only that the stages hold its first `held` rows."""
        self.cached_tokens = held if self.is_new else self.cached_tokens
        if self.is_scoring:
            held = 0  # The last stage must see every row to score it. Stages still recall what they hold.
        elif self.is_new and self._lacks_pages and held <= RESENT_SLOTS:
            held = 0
        elif self.is_new and self.has_begun and held == len(self.text):
            held -= PAGE_SLOTS  # The row that filled this page never came back, so a later stage may lack it.
        self._open_epoch(min(held, len(self.text) - 1), moved=())
        self._header_due = True
        self._keys_sent = 0

    def _open_epoch(self, start: int, moved: tuple[int, ...]) -> None:
        self.epoch += 1
        self.slots = start
        self._has_root, self._rollback, self._moved = False, moved, []
        # Windows carry the prefix-cache keys of full pages, and those of the ended epoch may be fenced before
        # they are read. So go back to the count of keys at which that epoch began, and send the rest again.
        self._keys_sent, self._keys_sent_before = self._keys_sent_before, self._keys_sent

    def tap(self, committed: int, lead_in_rows: int, room: int) -> int | None:
        """From which slot the next window is to ask for taps, if it takes `committed` rows.

        A head needs an unbroken run of them. So a window with a new root asks for the earlier rows that are
        lacking, if there is `room`. The first does not, since that would delay the first token.
        """
        if not committed or committed < self.unsent:
            return None if committed else self.slots
        root = len(self.text) - 1
        if not self._was_tapped:
            self._was_tapped, self.next_tapped = True, root
            return root
        first = max(self.next_tapped if self._has_lead_in else 0, root - lead_in_rows)
        if not 0 <= root - first <= room:
            return root
        self._has_lead_in, self.next_tapped = True, first
        return first

    def cut_window(self, committed: int, drafts: Drafts, tapped_from: int | None, now_s: float) -> Window:
        """Make the next window: `committed` of the waiting rows, and then the `drafts`."""
        position, tokens, offsets = drafts.position, drafts.tokens, drafts.parent_offsets
        start, count = self.slots, len(tokens)
        keys_from, keys = self._keys_sent, self.keys()
        is_chain = sum(offsets) == count  # Every offset is 1.
        if committed:
            assert 0 < committed <= self.unsent, (committed, self.unsent)
            self._committed_slots, self._has_root = len(self.text), committed == self.unsent
            position, tokens = start, (*self.text[start : start + committed], *tokens)
        assert not count or (self._has_root and drafts.start == start + committed), (drafts, start, committed)
        window = Window(
            self.number,
            self.epoch,
            start,
            tuple(tokens),
            self._committed_slots,
            parent_offsets=None if is_chain else (*[1] * committed, *offsets),
            rollback=self._rollback,
            header=self._header() if self._header_due else None,
            keys_from=keys_from if keys_from < len(keys) else 0,
            keys=tuple(keys[keys_from:]),
            tapped_from=tapped_from,
            root=(start + committed if committed else self.reach) - 1,
        )
        if self.is_new:
            self._tally.cached_rows += self.cached_tokens
        elif start < self.cached_tokens and not self.is_scoring:
            self.cached_tokens = start  # A later stage has lacked what the first had cached.
        self._tally.windows += count > 0
        self._tally.drafts += count
        self._trace_event("sent", position, committed + count, now_s)
        self.slots += committed + count
        self._rollback, self._header_due, self._keys_sent = None, False, len(keys)
        return window

    def _header(self) -> SequenceHeader:
        sampling = self.job.sampling
        text = tuple(self.text) if sampling.reads_history else ()
        tenant = "" if sampling.grammar is None else self.job.tenant
        start = len(self.job.prompt)
        refused_at = None if not self.trial or self.trial.refused is None else start + self.trial.refused
        return SequenceHeader(self.limit_slots, sampling, start, text, tenant, refused_at)

    def commit(self, verdict: Verdict, fresh: slice, outcomes: Iterable[Outcome], now_s: float) -> Commit:
        """Append the verdict's `fresh` tokens. `outcomes` says whether each matched a draft in flight."""
        offset, tokens = len(self.text) - len(self.job.prompt), verdict.tokens[fresh]
        accepted = self._tally.accepted
        for token, outcome in zip(tokens, outcomes, strict=True):
            self.text.append(token)
            if self._has_root:
                self._move_root(outcome, now_s)
        self.root_serial = self.last_serial
        trace, self._trace, cached = tuple(self._trace), [], 0 if offset else self.cached_tokens
        logprobs, drafted = verdict.logprobs[fresh], self._tally.accepted - accepted
        commit = Commit(
            self.ticket, offset, tokens, logprobs, trace, verdict.prompt_logprobs, cached, drafted
        )
        if self.trial:
            offsets = [position - len(self.job.prompt) for position in verdict.steered]
            self.trial.steered += offsets_within(offsets, offset, len(tokens))
            commit = self.trial.release(commit, verdict.tentative[fresh.stop - 1] if verdict.tentative else 0)
        self._tally.committed += len(commit.tokens)
        return commit

    def _move_root(self, outcome: Outcome, now_s: float) -> None:
        """The newest committed token was either in flight as a draft, or must now be sent."""
        position = len(self.text) - 1
        if outcome.slot is not None:  # Accepted: its row is already in flight.
            if outcome.slot != position:
                self._moved.append(outcome.slot)
            self._tally.accepted += 1
            self._trace_event("accepted", position, 1, now_s)
        elif wrong := self.slots - position:  # Rejected: roll back the rows from its position on.
            self._tally.rejects += outcome.drafted
            self._tally.abandoned_rows += wrong
            self._trace_event("rejected", position, 1, now_s)
            self._trace_event("abandoned", position, wrong, now_s)
            self._open_epoch(position, tuple(self._moved))
        else:  # Nothing was in flight, so there is nothing to roll back.
            self._has_root = False

    def _trace_event(
        self,
        kind: Literal["sent", "accepted", "rejected", "abandoned"],
        position: int,
        rows: int,
        now_s: float,
    ) -> None:
        if self.job.trace:
            self._trace.append(TraceEvent((now_s - self._began_s) * 1000, kind, self.epoch, position, rows))
