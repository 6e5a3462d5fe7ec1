"""Worse than any connection would do to the ring's own messages: loses, bunches, delays and repeats them."""

from collections import defaultdict, deque
from random import Random
from typing import NamedTuple

from relay.control import wire
from relay.ring.messages import Batch, Verdicts

MIN_DETOUR_S, MAX_DETOUR_S = 0.001, 5.0
MAX_HOLD_S = 0.3
REMEMBERED_FRAMES, MAX_ECHOES = 64, 16


class Fate(NamedTuple):
    in_turn: bool  # Whether the frame arrives when it should.
    strays: tuple[tuple[bytes, float], ...] = ()  # Other frames that follow it, and how long after.
    held_s: float = 0  # For so long it holds up those behind it, and they all arrive together.


_UNTOUCHED = Fate(in_turn=True)


class MessageFaults:
    def __init__(self, rng: Random) -> None:
        self.chance = 0.0  # That a batch or its verdicts are tampered with.
        self._rng = rng
        self._said: dict[str, deque[bytes]] = defaultdict(lambda: deque(maxlen=REMEMBERED_FRAMES))
        self._by_start: dict[tuple[str, int, int, int], bytes] = {}  # Sender, generation, sequence and slot.

    def fate(self, sender: str, frame: bytes) -> Fate:
        if not (self.chance and wire.kind_of(frame) in (Batch, Verdicts)):
            return _UNTOUCHED
        message = wire.decode(frame)
        assert isinstance(message, Batch | Verdicts)
        rng, said = self._rng, self._said[sender]
        if message.windows if isinstance(message, Batch) else message.verdicts:
            said.append(frame)
        if isinstance(message, Batch) and (ambush := self._ambush(sender, message, frame)):
            return Fate(in_turn=True, strays=((ambush, 0),))
        if rng.random() >= self.chance:
            return Fate(in_turn=True, held_s=rng.uniform(0, MAX_HOLD_S) * (rng.random() < self.chance / 2))
        # Echoes outlive connections and generations, so they test every fence.
        echoes = rng.sample(said, min(len(said), rng.randint(1, MAX_ECHOES)))
        in_turn, strays = rng.choice(
            [(False, []), (False, [frame]), (True, [frame]), (True, echoes), (True, echoes)]
        )
        spread = MAX_DETOUR_S / MIN_DETOUR_S
        return Fate(in_turn, tuple((stray, MIN_DETOUR_S * spread ** rng.random()) for stray in strays))

    def _ambush(self, sender: str, batch: Batch, frame: bytes) -> bytes | None:
        """An old frame with a window that would fit right behind one of these, but for its epoch."""
        found = None
        for window in batch.windows:
            whose = sender, batch.generation, window.sequence
            found = self._by_start.pop((*whose, window.start + len(window.tokens)), found)
            self._by_start[*whose, window.start] = frame
        return found
