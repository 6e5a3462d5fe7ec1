"""What only some pages need beside them: a recurrent state, or the keys and values of a sliding window.

An *attachment* is cached under its page's key, in a pool of its own. It travels in *pieces* as large as a
page, whose keys are that key and a number, so whatever carries or stores pages need know nothing of it.
"""

import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from relay.backend.cache.pages import PagePool
from relay.backend.formats import Bytes

PIECE_KEY = re.compile(rb"(.*)/piece ([0-9]{1,9})", re.DOTALL)


class Attachments(PagePool):
    def __init__(self, contents: NDArray[Any], soft_limit: int, piece_bytes: int) -> None:
        """`contents` has a row for each attachment."""
        super().__init__(len(contents), soft_limit)
        self._contents: Bytes = contents.reshape(len(contents), -1).view(np.uint8)
        self._piece_bytes, self._pieces = piece_bytes, range(-(-self._contents.shape[1] // piece_bytes))
        self._awaited: dict[int, set[int]] = {}  # The pieces that one being imported still lacks.

    def piece_keys(self, key: bytes) -> list[bytes]:
        return [b"%s/piece %d" % (key, number) for number in self._pieces]

    def export_piece(self, piece_key: bytes) -> bytes | None:
        if not (piece := PIECE_KEY.fullmatch(piece_key)) or (found := self.find(piece[1])) is None:
            return None
        return self._piece(found, int(piece[2])).tobytes().ljust(self._piece_bytes, b"\0")

    def import_piece(self, piece_key: bytes, contents: Bytes) -> bool:
        """False if the key is no piece's. An attachment waits for its last piece under a stand-in key."""
        if not (piece := PIECE_KEY.fullmatch(piece_key)):
            return False
        key, number, stand_in = piece[1], int(piece[2]), b"importing " + piece[1]
        if self.find(key) is not None or self.used == self.capacity:
            return True
        if not (held := self.hold_prefix([stand_in])):
            self.name(taken := self.take(), stand_in)
            held, self._awaited[taken] = [taken], set(self._pieces)
        place = self._piece(held[0], number)
        place[:] = contents[: len(place)]
        self._awaited[held[0]].discard(number)
        if not self._awaited[held[0]]:
            self.forget(stand_in)
            self.name(held[0], key)
        self.release(held)
        return True

    def _piece(self, attachment: int, number: int) -> Bytes:
        return self._contents[attachment, number * self._piece_bytes :][: self._piece_bytes]
