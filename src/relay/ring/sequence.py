"""The head's record of one sequence: its committed text, and the tree of drafts in flight beyond it.

What must always hold: `root`, when there is one, is the slot of the last committed token, and every
row in flight that may still be true descends from it. Without one, committed rows are waiting to go.
"""

from array import array
from hashlib import blake2b
from typing import Literal

from msgspec.structs import replace

from relay.backend.interface import PAGE_SLOTS
from relay.ring.checks import SPARE_SLOTS
from relay.ring.machine import GatewayId
from relay.ring.messages import Opening, Submit, Tally, TraceEvent, Window

_KEY_BYTES = 16


def _key(kind: bytes, contents: bytes) -> bytes:
    """Each kind has a hash function of its own, or a tenant could name itself after another's page."""
    return blake2b(contents, digest_size=_KEY_BYTES, person=kind).digest()


class Sequence:
    def __init__(self, number: int, gateway: GatewayId, submit: Submit, tally: Tally, now_s: float) -> None:
        self.number, self.gateway, self.ticket, self.job = number, gateway, submit.ticket, submit.job
        self.text = [*self.job.prompt, *submit.committed]
        self.total = len(self.job.prompt) + self.job.max_tokens
        self.limit_slots = self.total + SPARE_SLOTS
        self.epoch = 0
        self.slots = 0  # Handed out in this epoch.
        self.root: int | None = None
        self.window_start = 0  # The first slot of the next window.
        self.last_serial = 0  # Of the batch that took the latest window.
        self.trace: list[TraceEvent] = []
        self._tally, self._began_s = tally, now_s
        self._given = 0  # The committed offset, as this epoch's windows state it.
        self._children: dict[int, dict[int, int]] = {}  # The slots of drafts, by parent and token.
        self._positions: dict[int, int] = {}  # Of the root's and the drafts' slots.
        self._drafts: list[int] = []  # For the next window...
        self._backs: list[int] = []  # ...and how far back the parent of each is.
        self._moved: list[int] = []  # Accepted slots that are not at their positions.
        self._rollback: tuple[int, ...] | None = None
        self._opening_due = False
        self._keys: list[bytes] = []
        self._keys_sent = self._keys_sent_before = 0

    @property
    def has_begun(self) -> bool:
        """Its client has had a token."""
        return len(self.text) > len(self.job.prompt)

    @property
    def finished(self) -> bool:
        return len(self.text) >= self.total

    @property
    def unsent(self) -> int:
        """Committed rows that are waiting to go."""
        return len(self.text) - self.slots if self.root is None else 0

    def drafts_after(self, slot: int) -> dict[int, int]:
        """Their slots, by token."""
        return self._children.get(slot, {})

    def keys(self) -> list[bytes]:
        """A prefix-cache key for each full page of straight, committed rows. Tenants share none."""
        straight = self._given if self._moved else len(self.text)
        for page in range(len(self._keys), straight // PAGE_SLOTS):
            before = self._keys[-1] if page else _key(b"tenant", self.job.tenant.encode())
            tokens = array("i", self.text[page * PAGE_SLOTS : (page + 1) * PAGE_SLOTS])
            self._keys.append(_key(b"page", before + tokens.tobytes()))
        return self._keys

    def rebuild(self, held: int) -> None:
        """Open an epoch that assumes only that stages hold the first `held` committed rows."""
        self._open_epoch(min(held, len(self.text) - 1), moved=())
        self._opening_due = True
        self._keys_sent = 0

    def _open_epoch(self, start: int, moved: tuple[int, ...]) -> None:
        self.epoch += 1
        self.slots = self.window_start = start
        self.root, self._rollback, self._moved = None, moved, []
        # The windows that this epoch fences may have carried keys.
        self._keys_sent, self._keys_sent_before = self._keys_sent_before, self._keys_sent

    def take_committed(self, rows: int) -> None:
        """Put committed rows into the next window."""
        assert 0 < rows <= self.unsent, (rows, self.unsent)
        self.slots += rows
        self._given = len(self.text)
        if self.slots == len(self.text):
            self.root = self.slots - 1
            self._children, self._positions = {}, {self.root: self.root}

    def add_draft(self, parent: int, token: int) -> int:
        """Put a draft into the next window, after the slot `parent`. Returns its own slot."""
        slot, siblings = self.slots, self._children.setdefault(parent, {})
        assert token not in siblings and slot < self.limit_slots, (token, slot)
        siblings[token], self._positions[slot] = slot, self._positions[parent] + 1
        self._drafts.append(token)
        self._backs.append(slot - parent)
        self.slots += 1
        return slot

    def cut_window(self, now_s: float, wants_draft: bool, wants_feedback: bool) -> Window:
        start, drafts, backs, keys = self.window_start, self._drafts, self._backs, self.keys()
        committed = self.text[start : self.slots - len(drafts)]
        window = Window(
            self.number,
            self.epoch,
            start,
            tokens=(*committed, *drafts),
            given=self._given,
            backs=(*[1] * len(committed), *backs) if sum(backs) > len(backs) else None,
            rollback=self._rollback,
            opening=self._opening() if self._opening_due else None,
            keys_from=self._keys_sent if self._keys_sent < len(keys) else 0,
            keys=tuple(keys[self._keys_sent :]),
            wants_draft=wants_draft,
            wants_feedback=wants_feedback,
        )
        self._tally.windows += bool(drafts)
        self._tally.drafts += len(drafts)
        self._note("sent", start if committed else self._positions[start], len(window.tokens), now_s)
        self.window_start, self._drafts, self._backs, self._keys_sent = self.slots, [], [], len(keys)
        self._rollback, self._opening_due = None, False
        return window

    def shorten(self, window: Window, rows: int) -> Window:
        """Take back the last drafts of the window just cut, before it has left."""
        for offset in range(len(window.tokens) - rows, len(window.tokens)):
            parent = window.start + offset - (window.backs[offset] if window.backs else 1)
            del self._children[parent][window.tokens[offset]]
        self.slots = self.window_start = self.slots - rows
        self._tally.drafts -= rows
        self._tally.stopped += rows
        return replace(window, tokens=window.tokens[:-rows], backs=window.backs and window.backs[:-rows])

    def _opening(self) -> Opening:
        sampling = self.job.sampling
        text = tuple(self.text) if sampling.reads_history else ()
        return Opening(self.limit_slots, sampling, len(self.job.prompt), text)

    def commit(self, token: int, now_s: float) -> None:
        """Take the next true token. If no draft in flight had it, it is the next committed row to go."""
        self.text.append(token)
        self._tally.committed += 1
        if self.root is None:
            return
        position, drafts = len(self.text) - 1, self._children.pop(self.root, {})
        if token in drafts:
            self.root = drafts[token]
            if self.root != position:
                self._moved.append(self.root)
            self._tally.accepted += 1
            self._note("accepted", position, 1, now_s)
        elif wrong := self.slots - position:
            self._tally.rejects += bool(drafts)
            self._tally.abandoned_rows += wrong
            self._note("rejected", position, 1, now_s)
            self._note("abandoned", position, wrong, now_s)
            self._open_epoch(position, tuple(self._moved))
        else:
            self.root = None

    def _note(
        self,
        kind: Literal["sent", "accepted", "rejected", "abandoned"],
        position: int,
        rows: int,
        now_s: float,
    ) -> None:
        if self.job.trace:
            self.trace.append(TraceEvent((now_s - self._began_s) * 1000, kind, self.epoch, position, rows))
