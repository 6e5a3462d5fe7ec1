import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.speculation.prompt_lookup.ngram import (
    LONGEST_MATCH,
    NgramIndex,
    append,
    hints_along,
    index_text,
    longest_match,
)

TEXTS = st.lists(st.sampled_from([1, 2, 3, 1025]), min_size=1, max_size=120)


def by_search(text: list[int]) -> tuple[list[int], int]:
    """What followed the longest, and then the latest, earlier match."""
    for length in range(min(LONGEST_MATCH, len(text) - 1), 0, -1):
        for after in range(len(text) - 1, length - 1, -1):
            if text[after - length : after] == text[-length:]:
                return [text[after]], length
    return [], 0


def follow(index: NgramIndex, path: list[int]) -> tuple[list[int], int]:
    """As a draft tree asks: with its path written after the committed text."""
    end = int(index.length[0]) + len(path)
    index.text[end - len(path) : end] = path
    source, matched = longest_match(index, end)
    return [index.text[source]] if matched else [], matched


@settings(deadline=None)
@given(TEXTS, TEXTS, TEXTS, TEXTS)
def test_the_index_agrees_with_a_search_whatever_was_asked_before(prompt, abandoned, output, path):
    index = index_text(prompt, limit=500)
    follow(index, abandoned)
    for token in output:
        append(index, token)
    assert follow(index, path) == by_search(prompt + output + path)
    assert follow(index, []) == by_search(prompt + output)


@settings(deadline=None)
@given(TEXTS)
def test_distillation_sees_the_hints_that_serving_gives(text):
    followers, lengths = hints_along(np.array(text, np.int32))
    for last in range(len(text)):
        assert ([followers[last]] if lengths[last] else [], lengths[last]) == by_search(text[: last + 1])
