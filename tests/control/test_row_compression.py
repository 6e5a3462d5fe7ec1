from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from relay.control import wire
from relay.control.row_compression import pack, unpack
from relay.ring.messages import Batch, ProtocolError


@given(st.lists(st.binary(min_size=4, max_size=4)).map(b"".join), st.sampled_from([2, 4]))
def test_any_bits_survive_packing(states, number_bytes):
    batch = Batch(1, 1, 0, 16, (), states, pack_by=number_bytes)
    assert wire.decode(wire.encode(batch)) == batch


def test_rows_shrink_by_an_eighth_or_more():
    rows = np.random.default_rng(0).normal(size=(50, 128)).astype(np.float32).tobytes()
    assert len(pack(rows, 4)) < 7 / 8 * len(rows)


@given(st.binary())
def test_nonsense_is_refused_or_unpacks_to_no_more_than_twice_its_size(packed):
    with suppress(ProtocolError):
        assert len(unpack(packed, 2)) <= 2 * len(packed)


def test_a_decompression_bomb_is_refused():
    bomb = pack(bytes(2**20), 2)[: -(2**19)]
    with pytest.raises(ProtocolError):
        unpack(bomb, 2)
