"""Patterns are read as the validator reads them."""

import json
import re
from random import Random

import jsonschema_rs
import pytest

from relay.grammar.schema.pattern_syntax import for_validator
from tests.grammar.documents import driven, start, takes

ATOMS = [
    "a",
    "b",
    "é",
    "😀",
    ".",
    "-",
    r"\.",
    r"\/",
    r"\d",
    r"\D",
    r"\w",
    r"\W",
    r"\s",
    r"\S",
    r"\n",
    r"\x41",
]
ATOMS += ["[ab]", "[^a]", "[a-c1]", r"[\d-]", r"[^\s\d]", r"[\w.-]", r"[\]a]", r"\u00e9", "^", "$"]
ATOMS += [r"\p{L}", r"\P{Lu}", r"[^\p{N}a]"]
WIDENED = [r"\b", "(?=a)", "(?!a)", "(?<!b)", r"(a)\1", "(?i)a", "[[:alpha:]]", "[a&&b]", "a{,2}", r"[\w-a]"]
COUNTS = ["", "", "", "", "*", "+", "?", "{2}", "{1,3}", "{2,}", "*?", "{0}"]
LETTERS = "aaabbcA1 .-/]\n\r_é٣\u00a0😀"


def random_pattern(rng: Random, atoms: list[str], depth: int = 0) -> str:
    def term() -> str:
        if depth < 2 and rng.random() < 0.2:
            atom = rng.choice(["(", "(?:"]) + random_pattern(rng, atoms, depth + 1) + ")"
        else:
            atom = rng.choice(atoms)
        return atom if atom in ("^", "$", *WIDENED) else atom + rng.choice(COUNTS)

    pattern = "|".join(
        "".join(term() for _ in range(rng.randint(1, 3))) for _ in range(rng.choice([1, 1, 2]))
    )
    return f"^{pattern}$" if not depth and rng.random() < 0.6 else pattern


def verdicts(seed: int, atoms: list[str], spell=str):
    rng = Random(seed)
    for _ in range(200):
        schema = {"type": "string", "pattern": random_pattern(rng, atoms)}
        try:
            validator = jsonschema_rs.validator_for({"pattern": spell(schema["pattern"])})
        except ValueError:
            continue
        state = start(schema)
        texts = [json.dumps("".join(rng.choices(LETTERS, k=rng.randrange(5)))) for _ in range(12)]
        if state and (walk := driven(state, rng, max_bytes=40))[0] == "ended":
            texts.append(walk[1].decode())
        yield from (
            (takes(state, each), validator.is_valid(json.loads(each)), schema, each) for each in texts
        )


def without_posix_class(pattern: str) -> str:
    """Relay reads it as letters, and the validator as a class with a bracket after it."""
    return pattern.replace("[[:alpha:]]", "[A-Za-z]")


SEEDS = [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 8))]


@pytest.mark.parametrize("seed", SEEDS)
def test_a_string_is_taken_just_if_its_pattern_is_found(seed):
    found = [*verdicts(seed, ATOMS)]

    assert [each for each in found if each[0] != each[1]] == []
    assert 0.1 < sum(each[0] for each in found) / len(found) < 0.9


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("spell", [without_posix_class, for_validator])
def test_a_pattern_that_cannot_be_followed_exactly_refuses_no_valid_string(seed, spell):
    # Beside a lookaround, the validator lets these take Unicode's digits and letters, unless respelled.
    atoms = [
        each for each in ATOMS if spell is for_validator or not re.search(r"\\[dw]", each, re.IGNORECASE)
    ]
    found = [*verdicts(seed, atoms + WIDENED, spell)]

    assert [each for each in found if each[1] and not each[0]] == []
    assert not all(each[0] for each in found)


def test_a_key_whose_pattern_is_in_doubt_is_held_to_neither_schema():
    schema = {"patternProperties": {"^(?!a)": {"type": "string"}}, "additionalProperties": {"type": "number"}}

    assert takes(start(schema), '{"a": 1, "b": "c"}')
