"""A schema's work and memory are bounded, and its work does not depend on what is cached."""

import json
import tracemalloc
from bisect import bisect_left
from contextlib import suppress
from random import Random

import pytest

from relay.grammar.schema import Schema
from relay.grammar.schema.patterns import MAX_PROPERTIES
from relay.grammar.states import State, TooCostly, read
from relay.grammar.work import MAX_CACHED_UNITS, UNITS_PER_TOKEN, Cache, bounded, spend
from tests.grammar.documents import driven, random_schema, start
from tests.grammar.hostile import HOSTILE, LARGE

TOKEN_BYTES = 4
MAX_SCHEMA_BYTES = 32 * 2**20


def follow(schema: dict, text: str) -> State | None:
    state, written = Schema(json.dumps(schema), keeps_order=False).start(), text.encode()
    for at in range(0, len(written), TOKEN_BYTES):
        state = state and bounded(UNITS_PER_TOKEN, read, state, written[at : at + TOKEN_BYTES])
    return state


def is_enough(units: int, state: State, text: bytes) -> bool:
    with suppress(TooCostly):
        return bool(bounded(units, read, state, text))
    return False


@pytest.mark.parametrize("name", LARGE)
def test_a_large_schema_is_followed(name):
    assert follow(*LARGE[name])


@pytest.mark.parametrize(
    "name",
    [
        *("nested unions", "many costly patterns", "many large objects"),
        *("many long addresses", "many empty schemas", "many long keys in unions"),
    ],
)
def test_a_schema_that_takes_too_much_work_ends_with_an_error(name):
    with pytest.raises(TooCostly):
        follow(*HOSTILE[name])


@pytest.mark.long
@pytest.mark.parametrize("name", HOSTILE)
def test_a_hostile_schema_holds_little_memory(name):
    tracemalloc.start()
    try:
        with suppress(TooCostly):
            follow(*HOSTILE[name])
        assert tracemalloc.get_traced_memory()[1] < MAX_SCHEMA_BYTES
    finally:
        tracemalloc.stop()


def test_an_output_may_nest_deeper_than_python_can_recurse():
    assert follow({}, "[" * 20_000 + "]" * 20_000).may_end


def test_a_token_takes_the_same_work_on_a_fresh_schema_as_on_one_that_has_been_used():
    rng, costs = Random(0), []
    for _ in range(40):
        if used := start(schema := random_schema(rng)):
            *_, (_, text) = (driven(used, rng) for _ in range(3))
            before, token = text[: (at := rng.randrange(len(text)))], text[at : at + 12]
            warm = read(used, before)
            costs.append(
                cost := bisect_left(range(10**5), True, key=lambda n, s=warm, t=token: is_enough(n, s, t))
            )

            assert is_enough(cost, read(start(schema), before), token)
            assert not cost or not is_enough(cost - 1, read(start(schema), before), token)
    assert max(costs) > 100


def test_the_largest_caches_are_emptied_when_all_together_hold_too_much():
    small, large, built = Cache(), [Cache() for _ in range(20)], []
    small.get("a", built.append, "a")
    for cache in large:
        cache.get("b", spend, UNITS_PER_TOKEN // 2)
    small.get("a", built.append, "a")

    assert built == ["a"]
    assert 0 < sum(each.units for each in large) <= MAX_CACHED_UNITS + UNITS_PER_TOKEN // 2


def test_an_integer_too_long_to_write_is_never_converted():
    """Converting this one would take hours."""
    schema = Schema({"type": "number", "enum": [1 << 10**8, 7]}, keeps_order=False)

    assert read(schema.start(), b"7").may_end


def test_a_schema_has_only_a_few_properties_of_characters_looked_up():
    scripts = ["Greek", "Thai", "Lao", "Han", "Yi", "Tamil", "Khmer", "Runic", "Ogham", "Gothic"]
    schema = {"prefixItems": [{"pattern": rf"^\p{{{each}}}*$"} for each in scripts]}
    is_followed = [not follow(schema, "[" + '"", ' * at + '"a"') for at in range(len(scripts))]

    assert sum(is_followed) == MAX_PROPERTIES
