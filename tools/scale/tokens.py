"""A hollow ring's answer, which is a function of the request.

The first token is a digest of the prompt, and the rest follow from that token, the seed and the length. So a
client needs no tokenizer to check them, and a prompt that changes as its stream is moved gives wrong tokens.
"""

import hashlib
import zlib
from array import array
from collections.abc import Sequence

PLAIN = range(512, 1536)  # Of the toy's tokens, some that are ordinary text.


def first_token(prompt: Sequence[int]) -> int:
    return PLAIN[zlib.crc32(array("I", prompt)) % len(PLAIN)]


def answer(first: int, seed: int, length: int) -> list[int]:
    noise = hashlib.shake_128(f"{first} {seed} {length}".encode()).digest(2 * (length - 1))
    return [first, *(PLAIN[each % len(PLAIN)] for each in array("H", noise))]
