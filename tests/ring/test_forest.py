"""Which drafts the budget sends, told through a forest and the windows that its sequences cut."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.backend.interface import Sampling
from relay.ring.drafting.auction import Rules, Terms
from relay.ring.drafting.forest import Forest
from relay.ring.messages import Job, Submit, Tally, Window
from relay.ring.sequence import Sequence
from relay.speculation.interface import Choices
from relay.speculation.ngram import hints_along

TERMS = Terms(price=0.05, room=100, step_s=1.0, mean_speed=1.0, reviewing=False, now_s=0.0, rules=Rules())
LOOP = (1, 2, 3) * 30


def rooted(forest: Forest, prompt, prediction=(), tenant="tenant", max_tokens=50) -> Sequence:
    job = Job(tenant, tuple(prompt), max_tokens, Sampling(0), prediction)
    sequence = Sequence(len(forest.sequences), 0, Submit(1, 0, job, ()), Tally(), now_s=0)
    sequence.rebuild(0)
    sequence.take_committed(len(prompt))
    forest.add(sequence)
    forest.catch_up([sequence], now_s=0.0)
    return sequence


def cut(sequence: Sequence) -> Window:
    return sequence.cut_window(0, wants_draft=False, wants_feedback=False)


def advise(forest: Forest, window: Window, *rows: dict[int, float]) -> None:
    """As the early head would, after each of the window's rows from the root on."""
    tokens, chances = np.array([list(row) for row in rows]), np.array([list(row.values()) for row in rows])
    looks = forest.choose_looks([window], row_cost=-1.0)
    assert len(looks.rows) == len(rows)
    forest.take_choices(looks, Choices(tokens, chances))


def next_window(forest: Forest, sequence: Sequence, **terms) -> Window:
    forest.catch_up([], now_s=0.0)
    forest.grow(TERMS._replace(**terms), {})
    return cut(sequence)


def test_a_close_call_sends_both_choices_and_a_long_shot_stays():
    forest = Forest()
    sequence = rooted(forest, (1, 2, 3))
    advise(forest, cut(sequence), {4: 0.5, 5: 0.4, 6: 0.02})
    window = next_window(forest, sequence)
    assert (window.tokens, window.backs) == ((4, 5), (1, 2))


def test_a_token_that_a_head_names_twice_is_sent_once():
    forest = Forest()
    sequence = rooted(forest, (1, 2, 3))
    cut(sequence)
    forest.note_late_drafts(sequence, [(4, 0.4), (4, 0.4)])
    assert next_window(forest, sequence).tokens == (4,)


def test_nothing_grows_from_a_draft_that_was_stopped_before_it_left():
    forest = Forest()
    sequence = rooted(forest, (1, 2, 3))
    advise(forest, cut(sequence), {4: 0.5, 5: 0.4})
    window = next_window(forest, sequence)
    advise(forest, window, {6: 0.99}, {7: 0.99})
    sequence.shorten(window, 1)
    assert set(next_window(forest, sequence).tokens) == {5, 6}  # The stopped draft may go again, but not 7.


def test_nothing_grows_beside_an_accepted_draft():
    forest = Forest()
    sequence = rooted(forest, (1, 2, 3))
    advise(forest, cut(sequence), {4: 0.5, 5: 0.4})
    advise(forest, next_window(forest, sequence), {6: 0.99}, {7: 0.99})
    forest.note_token(sequence, 5)
    sequence.commit(5, now_s=0)
    assert next_window(forest, sequence).tokens == (7,)


def test_a_run_that_the_early_head_contradicts_is_doomed_from_there_on():
    forest = Forest()
    sequence = rooted(forest, LOOP)
    window = next_window(forest, sequence, room=3)
    assert window.tokens[-3:] == (1, 2, 3)
    advise(forest, window, {1: 0.9}, {9: 0.9}, {3: 0.9}, {1: 0.9})
    assert forest.count_doomed([window], min_survival=0.1) == [2]


def test_drafts_follow_a_prediction_from_its_first_token():
    forest = Forest()
    sequence = rooted(forest, range(1, 41), prediction=(50, 51, 52))
    assert next_window(forest, sequence, room=2).tokens[40:] == (50, 51)


def test_a_tenant_with_many_streams_does_not_take_anothers_share():
    forest = Forest()
    for _ in range(30):
        rooted(forest, LOOP, tenant="flood")
    other = rooted(forest, LOOP, tenant="other")
    assert len(next_window(forest, other, room=40).tokens) - len(LOOP) >= 5


@settings(deadline=None)
@given(st.lists(st.sampled_from([1, 2, 3]), min_size=2, max_size=40), st.integers(1, 30))
def test_the_hints_along_a_run_are_as_long_as_those_of_distillation(prompt, room):
    forest = Forest()
    sequence = rooted(forest, prompt)
    window = next_window(forest, sequence, price=1e-30, room=room)
    _, lengths = hints_along(np.array(window.tokens, np.int32))
    looks = forest.choose_looks([window], row_cost=-1.0)
    assert looks.hints.lengths.tolist() == lengths[len(prompt) - 1 :].tolist()
