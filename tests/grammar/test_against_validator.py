"""Seeded properties that hold the recognizer to jsonschema-rs, both ways."""

import json
from random import Random

import pytest

from relay.grammar.states import canonical_ahead, read
from tests.grammar.documents import (
    declaring,
    driven,
    is_valid,
    keys_in,
    random_schema,
    random_value,
    spelled,
    start,
    takes,
)
from tests.grammar.scripted import END, MAX_TOKENS, decode, text_of

SCHEMAS_PER_SEED = 60

pytestmark = pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 12))]
)


def cases(seed: int):
    """Schemas with values, of which about a third are valid."""
    rng = Random(seed)
    for _ in range(SCHEMAS_PER_SEED):
        state = start(schema := random_schema(rng))
        walks = [driven(state, rng) for _ in range(2)] if state else []
        values = [json.loads(text) for ending, text in walks if ending == "ended"]
        yield rng, schema, [*values, *(random_value(rng) for _ in range(6))]


def test_a_text_is_taken_just_if_it_is_valid_however_it_is_spelled(seed):
    verdicts = set()
    for rng, schema, values in cases(seed):
        state = start(declaring(schema, keys_in(values)))
        for text in (spelled(value, rng) for value in values for _ in range(3)):
            verdicts.add(verdict := is_valid(schema, text))
            assert takes(state, text) == verdict, (schema, text)
    assert verdicts == {True, False}


def test_damaged_text_is_taken_only_if_it_is_still_valid(seed):
    for rng, schema, values in cases(seed):
        state = start(schema)
        for value in values[:2] * 4:
            text = bytearray(spelled(value, rng).encode())
            at, damage = (
                rng.randrange(len(text)),
                rng.sample(b'"\\,:{}[]0-.eu \n\xc3\xa9\xed', rng.randrange(2)),
            )
            text[at : at + rng.randrange(2)] = damage
            assert not takes(state, bytes(text)) or is_valid(schema, bytes(text)), (schema, text)


@pytest.mark.parametrize("keeps_order", [False, True])
def test_a_driven_model_meets_no_dead_end_and_writes_a_valid_document(seed, keeps_order):
    rng = Random(seed)
    for _ in range(SCHEMAS_PER_SEED):
        if state := start(schema := random_schema(rng), keeps_order=keeps_order):
            ending, text = driven(state, rng)
            assert ending == "too long" or (ending == "ended" and is_valid(schema, text)), (schema, text)


def test_canonical_text_always_goes_on_with_the_text_ahead(seed):
    rng = Random(seed)
    for _ in range(SCHEMAS_PER_SEED):
        if state := start(schema := random_schema(rng)):
            _, text = driven(state, rng, max_bytes=150)
            for at in range(len(text)):
                ahead, rest = canonical_ahead(state)[0], text[at:]
                assert ahead[: len(rest)] == rest[: len(ahead)], (schema, text, at)
                state = read(state, rest[:1])


def test_a_valid_answer_arrives_as_it_was_meant_and_any_other_ends_only_if_valid(seed):
    for rng, schema, values in cases(seed):
        if state := start(declaring(schema, keys_in(values))):
            for meant in (spelled(value, rng).encode() for value in values[1:3]):
                output = decode(state, meant)
                if output[-1:] == [END]:
                    assert is_valid(schema, text_of(output)), (schema, meant)
                if is_valid(schema, meant) and len(output) < MAX_TOKENS:
                    assert (text_of(output), output[-1]) == (meant, END), (schema, meant)


def test_an_answer_goes_on_alike_from_any_of_its_tokens(seed):
    for rng, schema, values in cases(seed):
        if state := start(schema):
            output = decode(state, meant := spelled(rng.choice(values[:3]), rng).encode())
            for cut in rng.sample(range(len(output)), min(len(output), 4)):
                assert decode(start(schema), meant, output[:cut]) == output, (schema, meant, cut)
