"""Which drafts the budget sends, told through a forest."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.backend.interface import Sampling
from relay.speculation.interface import Candidates
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.speculation.tree.budget import DraftBudget
from relay.speculation.tree.forest import Drafts, Forest, Outcome
from relay.speculation.tree.nodes import SequenceInfo
from relay.speculation.tree.selection import Rules, Terms

TERMS = Terms(
    price=0.05,
    load_share=1.0,
    far_share=0.0,
    room=100,
    step_s=1.0,
    mean_speed=1.0,
    has_drafter=False,
    now_s=0.0,
    rules=Rules(),
)
LOOP = (1, 2, 3) * 30


def stream(prompt, prediction=(), tenant="tenant") -> SequenceInfo:
    return SequenceInfo(
        tenant, Sampling(0), prompt, len(prompt), len(prompt) + 50, len(prompt) + 200, prediction
    )


def planted(*streams: SequenceInfo) -> Forest:
    """In the step in which their prompts leave."""
    forest = Forest()
    for number, each in enumerate(streams):
        forest.add(number, each)
    forest.begin_step({number: len(each.text) - 1 for number, each in enumerate(streams)}, now_s=0.0)
    return forest


def advise(forest: Forest, *rows: dict[int, float]) -> None:
    """As the drafter would, after each of the step's rows from the root on."""
    tokens, probabilities = (
        np.array([list(row) for row in rows]),
        np.array([list(row.values()) for row in rows]),
    )
    queries = forest.queries(TERMS, row_cost=-1.0)
    assert len(queries.records) == len(rows)
    forest.take_candidates(queries, Candidates(tokens, probabilities))


def grown(forest: Forest, sequence: int = 0, **terms) -> Drafts:
    forest.grow_best_first(TERMS._replace(**terms))
    return forest.drafts()[sequence]


def next_step(forest: Forest) -> Drafts:
    forest.begin_step({}, now_s=0.0)
    return grown(forest)


def test_a_close_call_sends_both_choices_and_a_long_shot_stays():
    forest = planted(stream((1, 2, 3)))
    advise(forest, {4: 0.5, 5: 0.4, 6: 0.02})
    assert next_step(forest) == Drafts(start=3, position=3, tokens=[4, 5], parent_offsets=[1, 2])


def test_a_long_context_makes_drafts_dearer_but_not_the_drafter():
    def is_run(price: float) -> bool:
        """With a 1B sibling's costs, where a row of its 8B weighs five."""
        terms = TERMS._replace(price=price, far_share=4e-4, fixed_rows=6.0)
        budget = DraftBudget(0.6)
        _tentative, plan = (budget.plan(planted(stream(range(12_000))), terms, None) for _ in range(2))
        return plan.queries is not None

    assert is_run(price=0.1) and not is_run(price=0.2)


def test_a_draft_that_would_read_its_cache_alone_stays_where_one_beside_its_root_goes():
    def is_sent(*, with_root: bool) -> bool:
        forest = planted(stream(range(4000)))
        advise(forest, {4: 0.4})
        if not with_root:
            forest.begin_step({}, now_s=0.0)
        forest.grow_best_first(TERMS._replace(read_share=0.003))
        return bool(forest.drafts())

    assert is_sent(with_root=True) and not is_sent(with_root=False)


def test_a_dear_drafter_makes_more_than_one_pass_before_a_step_only_where_that_spares_reading_the_cache():
    def chain(read_share: float) -> list[int]:
        def ahead(queries) -> Candidates:
            return Candidates(np.full((len(queries.draws), 1), 5000), np.full((len(queries.draws), 1), 0.9))

        terms = TERMS._replace(price=0.1, read_share=read_share, fixed_rows=6.0)
        plan = DraftBudget(0.4, levels_ahead=3).plan(planted(stream(range(4000))), terms, ahead)
        return list(plan.drafts.get(0, Drafts()).tokens)

    assert len(chain(read_share=0.003)) >= 3 and len(chain(read_share=0.0)) == 1


def test_a_pass_before_a_step_is_asked_about_rows_that_left_in_an_earlier_one():
    forest = planted(stream((1, 2, 3)))
    forest.begin_step({}, now_s=0.0)

    assert not forest.queries(TERMS, row_cost=0.0).sequences
    assert forest.queries(TERMS._replace(is_ahead=True), row_cost=0.0).sequences == [0]


def test_a_token_that_a_drafter_names_twice_is_sent_once():
    forest = planted(stream((1, 2, 3)))
    forest.take_candidates(
        forest.queries(TERMS, -1.0), Candidates(np.array([[4, 4]]), np.array([[0.4, 0.4]]))
    )
    assert next_step(forest).tokens == [4]


def test_nothing_grows_beside_an_accepted_draft():
    forest = planted(stream((1, 2, 3)))
    advise(forest, {4: 0.5, 5: 0.4})
    next_step(forest)
    advise(forest, {6: 0.99, 8: 0}, {7: 0.99, 8: 0})
    assert forest.commit([(0, 5)], now_s=0) == [Outcome(slot=4, drafted=True)]
    assert next_step(forest).tokens == [7]


def outlook_after(advice: dict[int, float] | None, is_sent: bool) -> float:
    """The true token is 4."""
    forest = planted(stream((1, 2, 3)))
    if advice:
        advise(forest, advice)
    if is_sent:
        next_step(forest)
    forest.commit([(0, 4)], now_s=0)
    return forest.outlook(0)


def test_a_streams_outlook_goes_by_its_verdicts_and_by_the_chances_of_drafts_that_were_not_sent():
    wrong, right = (outlook_after({token: 0.9}, is_sent=True) for token in (5, 4))
    unsure, sure = (outlook_after({5: claim}, is_sent=False) for claim in (0.1, 0.9))

    assert wrong < unsure < outlook_after(None, is_sent=False) < sure < right


def test_a_true_token_matches_only_a_child_of_the_root():
    forest = planted(stream((1, 2, 3)))
    advise(forest, {4: 0.9})
    next_step(forest)
    advise(forest, {5: 0.9})
    next_step(forest)
    assert forest.commit([(0, 5), (0, 4)], now_s=0) == [Outcome(None, drafted=True), Outcome(None, False)]


def test_drafts_follow_a_prediction_from_its_first_token():
    forest = planted(stream(range(1, 41), prediction=(50, 51, 52)))
    assert grown(forest, room=2).tokens == [50, 51]


def test_a_tenant_with_many_streams_does_not_take_anothers_share():
    forest = planted(*[stream(LOOP, tenant="flood")] * 30, stream(LOOP, tenant="other"))
    assert len(grown(forest, sequence=30, room=40).tokens) >= 5


@pytest.mark.parametrize("price", [0.7, 1.5])
def test_a_slow_stream_gets_drafts_that_fast_ones_have_made_dear(price):
    """At the lower price the fast one's are sure enough, but it is braked."""
    forest = planted(stream(LOOP), stream(LOOP))
    forest.commit([(0, 1), (1, 1)], now_s=0.0)
    forest.commit([(0, token) for token in (2, 3, 1) * 14], now_s=9.0)
    forest.begin_step({0: len(LOOP) + 42, 1: len(LOOP)}, now_s=9.0)
    terms = TERMS._replace(price=price, mean_speed=10.0, step_s=0.01, now_s=9.0)
    forest.grow_best_first(terms._replace(usual_speed=forest.usual_speed(terms.mean_speed, terms.now_s)))
    assert list(forest.drafts()) == [1]


def test_a_loop_is_followed_past_the_end_of_the_text():
    forest = planted(stream((9, 1, 2, 3, 1, 2)))
    forest.grow_chains(length=8, room=100, now_s=0.0)
    assert forest.drafts()[0].tokens == [3, 1, 2, 3, 1, 2, 3, 1]


@settings(deadline=None)
@given(st.lists(st.sampled_from([1, 2, 3]), min_size=2, max_size=40), st.integers(1, 30))
def test_the_hints_along_a_run_are_as_long_as_those_of_distillation(prompt, room):
    forest = planted(stream(prompt))
    forest.grow_chains(length=room, room=room, now_s=0.0)
    _, lengths = hints_along(np.array([*prompt, *forest.drafts().get(0, Drafts()).tokens], np.int32))
    queries = forest.queries(TERMS, row_cost=-1.0)
    assert queries.hints.lengths.tolist() == lengths[len(prompt) - 1 :].tolist()
