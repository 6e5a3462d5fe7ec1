"""The guide and the final check allow the same strings, which are those that an independent reader does."""

import json
import re
from random import Random

import jsonschema_rs
import pytest

from relay.front.tools.schemas import Validator, held_schema
from relay.grammar.schema.pattern_syntax import for_validator
from tests.grammar.documents import driven, start, takes

SEEDS = pytest.mark.parametrize(
    "seed", [0, *(pytest.param(n, marks=[pytest.mark.long, pytest.mark.untimed]) for n in range(1, 8))]
)
# Python's engine reads these as JavaScript's does, on these letters.
ATOMS = [*"abé😀.-]}", *("\\" + each for each in "<>é.0dDwWsS"), r"\x41", r"\u00e9", "[ab]", "[^a]", r"[^\0]"]
ATOMS += [r"[^\<\>]", r"[\W1]", r"[^\W1]", "[a&b~]", r"[\b]", "[a[]", "[^]a]"]
ATOMS += [r"[\u0000-\uffff]", r"[^\ud800-\udfff]"]
UNGUIDED = [r"\b", "(?=a)", r"(?!\W)", "(?<!b)", "(?i:a)", r"(?i:[^a]\W)"]
COUNTS = ["", "", "", "*", "+", "?", "{2}", "{,2}", "{1,3}", "{0,9000}", "+?"]
OTHER_SPACES = re.compile(r"[^\S\0-\x7f]|\ufeff")
LETTERS = "aaabbAks1 .-<>[]}&\0\b_é٣😀"


def readers(schema: dict):
    """Whether the guide allows a value, and whether the check does."""
    held = held_schema(schema, "response_format", "its schema")
    state, validator = start(held), Validator(json.loads(held), longest=300)
    return lambda value: (takes(state, json.dumps(value)), validator.flaw_in(value) is None)


def written_under(schema: dict, rng: Random) -> list[str]:
    ending, text = driven(state, rng, max_bytes=60) if (state := start(schema)) else ("", b"")
    return [OTHER_SPACES.sub("é", json.loads(text))] if ending == "ended" else []


def random_pattern(rng: Random, depth: int = 0) -> str:
    def term() -> str:
        if rng.random() < 0.08:
            return rng.choice(UNGUIDED)
        is_group = not depth and rng.random() < 0.2
        return (f"(b|{random_pattern(rng, 1)})" if is_group else rng.choice(ATOMS)) + rng.choice(COUNTS)

    pattern = "".join(term() for _ in range(rng.randint(1, 3)))
    return f"^{pattern}$" if not depth and rng.random() < 0.6 else pattern


@SEEDS
def test_a_pattern_is_read_as_pythons_engine_reads_it(seed):
    rng, verdicts = Random(seed), []
    for _ in range(200):
        schema = {"type": "string", "pattern": (pattern := random_pattern(rng))}
        read, is_guided = readers(schema), not any(each in pattern for each in UNGUIDED)
        texts = ["".join(rng.choices(LETTERS, k=rng.randrange(5))) for _ in range(12)]
        for text in texts + written_under(schema, rng):
            verdicts.append(is_valid := bool(re.search(pattern, text, re.ASCII)))
            by_guide, by_check = read(text)
            assert by_check == is_valid, (pattern, text)
            assert by_guide == is_valid or (by_guide and not is_guided), (pattern, text)
    assert 0.1 < sum(verdicts) / len(verdicts) < 0.9


EXAMPLES = {
    "date": ["2024-02-29", "1999-12-31"],
    "time": ["10:59:60Z", "23:59:60Z", "08:30:06.28-05:00"],
    "date-time": ["2024-03-05T10:59:60Z", "2024-03-05t10:59:50.1+01:00"],
    "email": ["a.b+c@example.com", "a@[10.0.0.1]", "a@[IPv6:1::2]"],
    "hostname": ["a-1.example.com", ".".join(["a" * 50] * 5)],
    "ipv4": ["10.0.255.1"],
    "ipv6": ["::ffff:10.2.3.4", "1:2:3:4:5:6:7::"],
    "uri": ["ssh://git@a.b:team/c", "http://localhost:port/a", "https://a@[::1]:80/%20?d#f", "urn:a:1"],
    "uuid": ["2EB8AA08-aa98-11ea-b4aa-73b441d16380"],
}


@SEEDS
@pytest.mark.parametrize("name", EXAMPLES)
def test_a_format_is_read_as_the_validators_own_parser_reads_it(seed, name):
    rng, schema = Random(seed), {"type": "string", "format": name}
    read, independent = readers(schema), jsonschema_rs.validator_for(schema, validate_formats=True)
    # That parser takes some marks in a date or a time for digits.
    damages = "0369aZ" if "date" in name or "time" in name else "0369a:/@.-[]#%Z "
    for text in rng.choices(EXAMPLES[name], k=100):
        at = rng.randrange(len(text) + 1)
        text = text[:at] + rng.choice(["", *damages]) + text[at + rng.randrange(2) :]
        assert read(text) == (independent.is_valid(text),) * 2, text


@pytest.mark.parametrize("draft", [{}, {"$schema": "http://json-schema.org/draft-07/schema#"}])
@pytest.mark.parametrize(
    ("pattern", "valid", "invalid"),
    [
        (r"^List\<\w+\>$", "List<int>", "Listint"),
        (r"^(?!-)\W+$", "é", "-"),
        (r"^[\p{L}\p{N} ]{1,255}$", "é" * 20, "é!"),
        (r"^(\p{L}{1,40} ){1,40}$", "é a ", "é a"),
        ("^.{0,65535}$", "a", "a\na"),
        ("^[[:alpha:]]+$", "abc", "a]"),
        (r"^(?<q>['|])a\k<q>\cJ$", "|a|\n", "|a'\n"),
        (r"\Aa\Z", "a", "ab"),
        (r"^[\x20-\ud7ff\ud800\udc00-\udbff\udfff]+$", "a😀", "\t"),
        (r"^(\ud83d[\ude00-\ude4f])+$", "😀", "🚀"),
    ],
    ids=lambda each: str(each)[:20],
)
def test_a_pattern_means_the_same_for_a_value_and_for_a_key(draft, pattern, valid, invalid):
    value = readers(draft | {"pattern": pattern})
    key = readers(draft | {"patternProperties": {pattern: {}}, "additionalProperties": False})

    assert value(valid) == key({valid: 1}) == (True, True)
    assert not value(invalid)[1] and not key({invalid: 1})[1]


@pytest.mark.parametrize(("characters", "most"), [(".", 65535), (r"\p{L}", 5000)])
def test_a_large_count_is_exact(characters, most):
    validator = Validator({"pattern": f"^{characters}{{1,{most}}}$"}, longest=most + 1)

    assert not validator.flaw_in("é" * most) and validator.flaw_in("é" * (most + 1))


def test_a_flaw_quotes_the_pattern_as_the_client_wrote_it():
    assert Validator({"pattern": r"^\d\.$"}).flaw_in("a") == r'"a" does not match "^\d\.$"'


@pytest.mark.parametrize("name", ["Map<string,int>", "Page[Item]", "Größe", "a b", "100%"])
def test_a_ref_may_have_any_name(name):
    read = readers({"items": {"$ref": f"#/$defs/{name}"}, "$defs": {name: {"type": "integer"}}})

    assert (read([1]), read(["a"])) == ((True, True), (False, False))


@pytest.mark.parametrize(
    ("pointer", "others"),
    [
        ("#/patternProperties/^a-", {"patternProperties": {"^a-": {"pattern": r"^\<$"}}}),
        ("#/$defs/a/allOf/0", {"$defs": {"a": {"allOf": [{"pattern": r"^\<$"}], "nullable": True}}}),
        ("#/components/schemas/a", {"components": {"schemas": {"a": {"pattern": r"^\<$"}}}}),
    ],
)
def test_a_ref_may_point_anywhere_even_into_what_is_reworded(pointer, others):
    read = readers({"items": {"$ref": pointer}, **others})

    assert (read(["<"]), read(["a"])) == ((True, True), (False, False))


def test_a_leap_second_is_valid_in_each_zone_at_its_own_hour():
    read = readers(schema := {"format": "time"})
    independent = jsonschema_rs.validator_for(schema, validate_formats=True)

    for text in (f"{h:02}:59:60{sign}{zone:02}:00" for h in range(24) for sign in "+-" for zone in range(24)):
        assert read(text) == (independent.is_valid(text),) * 2, text


@pytest.mark.parametrize(("name", "text"), [("uri", "http://example.com:99999/"), ("email", "a@[ipv6:::1]")])
def test_a_rare_string_that_its_rfc_allows_has_the_format(name, text):
    assert readers({"format": name})(text) == (True, True)


def test_anchors_need_no_lookaround_under_which_the_check_would_backtrack():
    assert for_validator(r"\A(\w+\s?)+\z") == for_validator(r"^(\w+\s?)+$")
