"""What replaces a refused token."""

from random import Random

import numpy as np
import pytest

from relay.grammar.guards import InAnswer
from relay.grammar.states import DEAD_END, DeadEnd, State, canonical_ahead, read
from relay.grammar.tokens import Tokens
from tests.grammar.documents import driven, random_schema, start
from tests.grammar.scripted import END, MARK, TEXTS, TOKENS, decode, text_of

TEXT, WHOLE, FLAG = {"type": "string"}, {"type": "integer"}, {"type": "boolean"}


def closed(required: list[str] | None = None, **members: dict) -> dict:
    required = [*members] if required is None else required
    return {"type": "object", "properties": members, "required": required, "additionalProperties": False}


def answer(schema: dict, meant: str) -> str:
    return text_of(decode(start(schema), meant.encode())).decode()


def favouring(*texts: bytes) -> np.ndarray:
    scores = np.zeros(len(TEXTS), np.float32)
    scores[[TEXTS.index(each) for each in texts]] = range(len(texts), 0, -1)
    return scores


@pytest.mark.parametrize(
    ("schema", "meant", "expected"),
    [
        (closed(query=TEXT), '{"query": "cats", "page": 2}', '{"query": "cats"}'),
        (closed(query=TEXT), '{"query": "cats!", "page": 2}', '{"query": "cats!"}'),
        (closed(price={"type": "number"}), '{"price": 20, "currency": "USD"}', '{"price": 20}'),
        (closed(price={"type": "number"}), '{"price": 25, "currency": "USD"}', '{"price": 25}'),
        (closed(rate={"maximum": 1}), '{"rate": 5e-05, "steps": 1}', '{"rate": 5e-05}'),
        (closed(hours=WHOLE), '{"hours": 12.5 h}', '{"hours": 12}'),
        (closed(level={"enum": [2, 3]}), '{"level": 2.5%}', '{"level": 2}'),
        ({"items": WHOLE, "maxItems": 2}, "[7, 8, 9]", "[7, 8]"),
    ],
)
def test_a_refusal_never_lengthens_a_finished_value(schema, meant, expected):
    assert answer(schema, meant) == expected


@pytest.mark.parametrize("before", [b'{"top": [7', b'{"top": ["a"', b'{"top": [[] ', b'{"top": ['])
@pytest.mark.parametrize("required", [["top"], ["top", "more"]])
def test_a_comma_after_a_finished_array_never_moves_into_it(before, required):
    state = read(start(closed(required[:1], **{name: {} for name in required})), before)

    assert TEXTS[TOKENS.best_canonical(state, favouring(b"],", b",", b"5,"), TEXTS.index(b"],"))] == b"]"


@pytest.mark.parametrize("order", [["path", "force", "recursive"], ["force", "recursive", "path"]])
@pytest.mark.parametrize("other", ["owner", "reason", "format", "path"])
def test_a_key_that_the_model_means_never_becomes_an_optional_one(order, other):
    schema = closed(["path"], **{name: TEXT if name == "path" else FLAG for name in order})

    assert answer(schema, f'{{"path": "a", "{other}": true}}') == '{"path": "a"}'
    assert answer(schema, f'{{"{other}": true, "path": "a"}}').startswith('{"path":')


def test_a_model_is_not_driven_to_a_key_that_it_has_used():
    schema = {"patternProperties": {"^[ab]$": WHOLE}, "additionalProperties": False, "minProperties": 2}

    assert answer(schema, '{"a": 1, "a": 2}').startswith('{"a": 1, "b"')


def test_a_number_that_is_out_of_bounds_is_not_rescued_by_an_exponent():
    text = answer(closed(share={"type": "number", "minimum": 0, "maximum": 1}), '{"share": 45%}')

    assert text.startswith(('{"share": 0', '{"share": 1'))


def test_the_replacement_is_the_best_of_all_canonical_tokens():
    rng, noise = Random(0), np.random.default_rng(0)
    for _ in range(150):
        if state := start(random_schema(rng)):
            text = driven(state, rng, max_bytes=60)[1]
            state = read(state, text[: rng.randrange(len(text))]).stopped()
            if state is DEAD_END:
                continue
            scores = noise.standard_normal(len(TEXTS), np.float32)
            canonical = [
                token
                for token, each in enumerate(TEXTS)
                if token > MARK and read(state, each, canonical=True)
            ]
            forced = canonical_ahead(state)[0]
            pieces = sorted((n for n in canonical if forced.startswith(TEXTS[n])), key=TEXTS.__getitem__)
            candidates = [each for each in canonical if each not in pieces[:-1]] + [END] * state.may_end
            if forced.endswith(tuple(bytes([each]) for each in b'",:[]{}/\\.-')):
                candidates = pieces[-1:]

            assert TOKENS.best_canonical(state, scores, MARK) == max(candidates, key=scores.__getitem__)


def test_of_equal_scores_the_first_text_wins():
    assert TEXTS[TOKENS.best_canonical(start({}), favouring(), MARK)] == b'"'


def test_forced_text_is_drafted_and_written_in_its_longest_tokens():
    state = start(closed(cats=TEXT))

    assert [TEXTS[each] for each in TOKENS.ahead(state)] == [b'{"', b"cats", b'": "']
    assert TEXTS[TOKENS.best_canonical(state, favouring(b"{"), MARK)] == b'{"'


def test_the_model_chooses_where_forced_text_ends_inside_a_word():
    state = read(start({"enum": ["cats", "cars"]}), b'"')

    assert TEXTS[TOKENS.best_canonical(state, favouring(b"cats"), MARK)] == b"cats"


@pytest.mark.parametrize(("before", "refused", "part"), [(b'["a', b'!",', b"!"), (b"[1", b"2,", b"2")])
def test_a_value_is_not_left_open_for_lack_of_a_token_with_its_end(before, refused, part):
    state, tokens = read(InAnswer(start({"maxItems": 1})), before), Tokens([refused, part], [], [])

    with pytest.raises(DeadEnd):
        tokens.best_canonical(state, np.zeros(2, np.float32), refused=0)


def test_a_barred_token_is_not_chosen():
    state, scores = start(closed(cats=TEXT)), favouring()

    scores[TEXTS.index(b'{"')] = -np.inf
    assert TEXTS[TOKENS.best_canonical(state, scores, MARK)] == b"{"
    scores[TEXTS.index(b"{")] = -np.inf
    with pytest.raises(DeadEnd):
        TOKENS.best_canonical(state, scores, MARK)


def test_a_finished_document_ends_even_if_its_end_is_barred():
    scores = favouring(b" ")
    scores[END] = -np.inf

    assert TOKENS.best_canonical(read(start({}), b"[]"), scores, MARK) == END


def test_a_special_token_passes_only_where_any_text_does():
    class Thought(State):
        takes_any_text = True

    in_string, thought = read(start(TEXT), b'"'), Thought()

    assert TOKENS.after(in_string, MARK) is None and TOKENS.after(in_string, END) is None
    assert TOKENS.after(in_string, len(TEXTS) + 5) is None  # A model may have more rows than its tokenizer.
    assert TOKENS.after(thought, MARK) is thought


def test_a_search_ends_with_a_single_byte_when_too_many_tokens_are_refused():
    texts = [b"7", *(b"%03dx" % number for number in range(100, 1000))]
    scores = np.arange(len(texts), dtype=np.float32)

    assert Tokens(texts, [], []).best_canonical(start(WHOLE), scores, refused=len(texts)) == 0
