"""Shrinks rows for a link that is the ring's bottleneck, losing nothing.

A number's last byte holds its sign and most of its exponent, and takes few values. Huffman coding of those
bytes saves a sixth of float32 rows, and a third of bfloat16's. The other bytes are noise, and go as they are.
"""

import zlib

import numpy as np

from relay.ring.messages import ProtocolError


def pack(rows: bytes, number_bytes: int) -> bytes:
    *others, last = (rows[byte::number_bytes] for byte in range(number_bytes))
    coder = zlib.compressobj(strategy=zlib.Z_HUFFMAN_ONLY, wbits=-zlib.MAX_WBITS)
    return b"".join((coder.compress(last), coder.flush(), *others))


def unpack(packed: bytes, number_bytes: int) -> bytes:
    """The result is never more than twice the size. Raises ProtocolError."""
    decoder = zlib.decompressobj(wbits=-zlib.MAX_WBITS)
    try:
        last = decoder.decompress(packed, max_length=len(packed) + 1)
    except zlib.error as error:
        raise ProtocolError(f"rows do not unpack: {error}") from None
    if not decoder.eof or len(decoder.unused_data) != len(last) * (number_bytes - 1):
        raise ProtocolError("packed rows are of the wrong size")
    columns = np.frombuffer(decoder.unused_data + last, np.uint8).reshape(number_bytes, len(last))
    return np.stack(list(columns), axis=1).tobytes()
