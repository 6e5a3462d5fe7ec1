"""The sampler draws from the right distribution, and equals a plain one that sorts."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from scipy import special, stats

from relay.backend.interface import Draw, Sampling
from relay.backend.reference import whole_model
from relay.backend.sampler import draw_tokens, noise, padded
from tests.model.steps import alone, some_tokens

VOCABULARY = 50
LOGITS = np.random.default_rng(0).normal(0, 1.5, VOCABULARY).astype(np.float32)


def sample(logits, draws):
    rows = np.full((len(draws), padded(len(logits))), 1e9, np.float32)
    rows[:, : len(logits)] = logits
    return draw_tokens(rows, len(logits), draws)


def plain_chances(logits, draw):
    """vLLM's settings in vLLM's order, written for reading."""
    how, logits = draw.sampling, logits.astype(np.float64)
    for token, bias in how.logit_bias:
        logits[token] += bias
    for token in {*draw.prompt, *draw.output}:
        logits[token] *= 1 / how.repetition_penalty if logits[token] > 0 else how.repetition_penalty
    for token in set(draw.output):
        logits[token] -= how.presence_penalty + how.frequency_penalty * draw.output.count(token)
    chances = special.softmax(logits / how.temperature)
    chances[chances < how.min_p * chances.max()] = 0
    order = np.argsort(-chances)
    chances[order[how.top_k or len(order) :]] = 0
    chances /= chances.sum()
    if how.top_p < 1:
        chances[order[np.cumsum(chances[order]) - chances[order] >= how.top_p]] = 0
    return chances / chances.sum()


@pytest.mark.parametrize(
    "how",
    [{}, {"temperature": 2.0}, {"top_p": 0.8}, {"top_k": 5}, {"min_p": 0.1}, {"top_k": 9, "top_p": 0.7}],
    ids=str,
)
@pytest.mark.parametrize("varying", ["seed", "position"])
def test_samples_follow_the_distribution(how, varying):
    count = 40_000
    places = [(index, 5) if varying == "seed" else (5, index) for index in range(count)]
    draws = [Draw(Sampling(seed, **how), position) for seed, position in places]
    chances = plain_chances(LOGITS, draws[0])

    seen = np.bincount(sample(LOGITS, draws)[0], minlength=VOCABULARY)

    assert not seen[chances == 0].any()
    assert stats.chisquare(seen[chances > 0], count * chances[chances > 0]).pvalue > 1e-3


def test_the_noise_is_gumbel_far_into_its_tail():
    values = noise([Draw(Sampling(seed=2**64 - 1), position) for position in range(1000)], 4096)

    assert stats.kstest(values[:100].ravel(), "gumbel_r").pvalue > 1e-3
    assert stats.kstest(values[values > 8] - 8, "expon").pvalue > 1e-3
    assert stats.binomtest(int((values > 8).sum()), values.size, stats.gumbel_r.sf(8)).pvalue > 1e-3


tokens = st.integers(0, VOCABULARY - 1)
samplings = st.builds(
    Sampling,
    seed=st.integers(0, 2**64 - 1),
    temperature=st.floats(0.1, 3),
    top_p=st.floats(0.01, 1),
    top_k=st.none() | st.integers(1, 60),
    min_p=st.floats(0, 1),
    presence_penalty=st.floats(-2, 2),
    frequency_penalty=st.floats(-2, 2),
    repetition_penalty=st.floats(0.5, 2),
    logit_bias=st.dictionaries(tokens, st.floats(-5, 5), max_size=4).map(lambda bias: tuple(bias.items())),
)


@settings(max_examples=300, deadline=None, derandomize=True)  # Rounding decides the rare near tie.
@given(samplings, st.lists(tokens), st.lists(tokens))
def test_the_token_is_the_best_noisy_one_that_a_sort_would_keep(how, prompt, output):
    draws = [Draw(how, position, prompt, output) for position in range(20)]
    with np.errstate(divide="ignore"):
        scores = np.log(plain_chances(LOGITS, draws[0]))

    assert sample(LOGITS, draws)[0] == (scores + noise(draws, VOCABULARY)).argmax(axis=1).tolist()


@pytest.mark.parametrize(
    "how",
    [{"temperature": t} for t in (0, 1e-300, 2e-5)] + [{"top_k": 1}, {"top_p": 0}, {"min_p": 1}],
    ids=str,
)
def test_the_narrowest_settings_are_greedy(how):
    assert set(sample(LOGITS, [Draw(Sampling(seed, **how), 0) for seed in range(50)])[0]) == {LOGITS.argmax()}


@settings(max_examples=200, deadline=None)
@given(arrays(np.float32, VOCABULARY), samplings, st.floats())
def test_broken_logits_still_give_a_token(logits, how, temperature):
    draws = [Draw(how, 1, [1], [2]), Draw(Sampling(1, temperature, 0.5, 7, logprobs=3), 1)]

    assert all(0 <= token < VOCABULARY for token in sample(logits, draws)[0])


def test_logprobs_are_the_models_own():
    how = Sampling(seed=1, temperature=0.5, logit_bias=((3, 100.0),), logprobs=4)
    expected = special.log_softmax(LOGITS)

    (token, _), (report, unasked) = sample(LOGITS, [Draw(how, 0), Draw(Sampling(seed=1), 0)])

    assert token == 3 and unasked is None
    assert report.drawn == pytest.approx(expected[3], abs=1e-5)
    assert report.likeliest == tuple(
        (t, pytest.approx(expected[t], abs=1e-5)) for t in np.argsort(-LOGITS)[:4]
    )


def test_a_token_does_not_depend_on_its_batch(tiny):
    model = whole_model(tiny)
    states = alone(model, some_tokens(600))
    draws = [Draw(Sampling(seed=row, top_p=0.9, logprobs=2), row) for row in range(600)]

    singly = [model.sample(states[row : row + 1], [draw]) for row, draw in enumerate(draws)]

    assert model.sample(states, draws) == ([one[0][0] for one in singly], [one[1][0] for one in singly])
