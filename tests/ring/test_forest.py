"""Which guesses the budget sends, told through a forest and the windows that its attempts cut."""

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.speculation.interface import Choices
from relay.speculation.ngram import hints_along
from relay.backend.interface import Sampling
from relay.ring.attempt import Attempt
from relay.ring.guessing.auction import Rules, Terms
from relay.ring.guessing.forest import Forest
from relay.ring.messages import Job, Submit, Tally, Window

TERMS = Terms(price=0.05, room=100, step_s=1.0, mean_speed=1.0, reviewing=False, now_s=0.0, rules=Rules())
LOOP = (1, 2, 3) * 30


def rooted(forest: Forest, prompt, prediction=(), tenant="tenant", max_tokens=50) -> Attempt:
    job = Job(tenant, tuple(prompt), max_tokens, Sampling(0), prediction)
    attempt = Attempt(len(forest.attempts), 0, Submit(1, 0, job, ()), Tally(), now_s=0)
    attempt.rebuild(0)
    attempt.take_committed(len(prompt))
    forest.add(attempt)
    forest.catch_up([attempt], now_s=0.0)
    return attempt


def cut(attempt: Attempt) -> Window:
    return attempt.cut_window(0, wants_guess=False, wants_feedback=False)


def advise(forest: Forest, window: Window, *rows: dict[int, float]) -> None:
    """As the early head would, after each of the window's rows from the root on."""
    tokens, chances = np.array([list(row) for row in rows]), np.array([list(row.values()) for row in rows])
    looks = forest.choose_looks([window], row_cost=-1.0)
    assert len(looks.rows) == len(rows)
    forest.take_choices(looks, Choices(tokens, chances))


def next_window(forest: Forest, attempt: Attempt, **terms) -> Window:
    forest.catch_up([], now_s=0.0)
    forest.grow(TERMS._replace(**terms), {})
    return cut(attempt)


def test_a_close_call_sends_both_choices_and_a_long_shot_stays():
    forest = Forest()
    attempt = rooted(forest, (1, 2, 3))
    advise(forest, cut(attempt), {4: 0.5, 5: 0.4, 6: 0.02})
    window = next_window(forest, attempt)
    assert (window.tokens, window.backs) == ((4, 5), (1, 2))


def test_a_token_that_a_head_names_twice_is_sent_once():
    forest = Forest()
    attempt = rooted(forest, (1, 2, 3))
    cut(attempt)
    forest.note_late_guesses(attempt, [(4, 0.4), (4, 0.4)])
    assert next_window(forest, attempt).tokens == (4,)


def test_nothing_grows_from_a_guess_that_was_stopped_before_it_left():
    forest = Forest()
    attempt = rooted(forest, (1, 2, 3))
    advise(forest, cut(attempt), {4: 0.5, 5: 0.4})
    window = next_window(forest, attempt)
    advise(forest, window, {6: 0.99}, {7: 0.99})
    attempt.shorten(window, 1)
    assert set(next_window(forest, attempt).tokens) == {5, 6}  # The stopped guess may go again, but not 7.


def test_nothing_grows_beside_an_accepted_guess():
    forest = Forest()
    attempt = rooted(forest, (1, 2, 3))
    advise(forest, cut(attempt), {4: 0.5, 5: 0.4})
    advise(forest, next_window(forest, attempt), {6: 0.99}, {7: 0.99})
    forest.note_token(attempt, 5)
    attempt.commit(5, now_s=0)
    assert next_window(forest, attempt).tokens == (7,)


def test_a_run_that_the_early_head_contradicts_is_doomed_from_there_on():
    forest = Forest()
    attempt = rooted(forest, LOOP)
    window = next_window(forest, attempt, room=3)
    assert window.tokens[-3:] == (1, 2, 3)
    advise(forest, window, {1: 0.9}, {9: 0.9}, {3: 0.9}, {1: 0.9})
    assert forest.count_doomed([window], min_survival=0.1) == [2]


def test_guesses_follow_a_prediction_from_its_first_token():
    forest = Forest()
    attempt = rooted(forest, range(1, 41), prediction=(50, 51, 52))
    assert next_window(forest, attempt, room=2).tokens[40:] == (50, 51)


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
    attempt = rooted(forest, prompt)
    window = next_window(forest, attempt, price=1e-30, room=room)
    _, lengths = hints_along(np.array(window.tokens, np.int32))
    looks = forest.choose_looks([window], row_cost=-1.0)
    assert looks.hints.lengths.tolist() == lengths[len(prompt) - 1 :].tolist()
