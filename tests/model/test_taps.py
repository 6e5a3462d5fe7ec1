"""The compiled coding of the states that go back to the drafter, against its definition."""

import numpy as np

from relay.backend.feedback import LEVELS, decode_taps, encode_taps
from relay.backend.nan_guard import non_finite_rows

STATES = np.random.default_rng(0).standard_t(2, (9, 48)).astype(np.float32)


def test_each_number_travels_as_the_square_root_of_its_share_of_the_state() -> None:
    unit = STATES / np.linalg.norm(STATES, axis=1, keepdims=True)

    taps = encode_taps(STATES)

    assert np.abs(taps[:, 4:].view(np.int8) - np.sign(unit) * np.abs(unit) ** 0.5 * LEVELS).max() < 0.501
    errors = np.linalg.norm(decode_taps(taps, 1, 48)[:, 0] - STATES, axis=1)
    assert (errors < 0.02 * np.linalg.norm(STATES, axis=1)).all()


def test_a_broken_state_is_found_and_never_reaches_the_drafter() -> None:
    states = STATES.copy()
    states[2, 0], states[5, -1] = np.nan, -np.inf

    taps = encode_taps(states)
    taps[7, :4] = 0xFF  # As a broken peer might send it.

    assert non_finite_rows(states) == [2, 5]
    assert np.flatnonzero(~decode_taps(taps, 1, 48).any(axis=(1, 2))).tolist() == [2, 5, 7]
