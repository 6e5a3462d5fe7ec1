"""Ordinary grammars that do not all fit in a helper take turns in it, and never kill it."""

import itertools
import platform

import pytest

from relay.grammar.constraint import Clocks, Constraint, Constraints, Place
from relay.grammar.lark.grammars import grammars_of
from relay.grammar.lark.memory import FULL, least_grammar_bytes
from relay.grammar.lark.pool import GrammarPool
from relay.grammar.lark.turns import TURN_WAIT_S, HelperTurns
from relay.system.processes import wait_until
from tests.ring.grammars import LIMIT_S, Stream, in_lark, parents, reached
from tests.support.toy import TOKENIZER, TOY, lark_json

with_glibc = pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="Only glibc tells what is free.")

TEXT = TOKENIZER.encode('{"name": "Ada Lovelace", "email": "ada@example.org", "note": "She wrote').ids


def person(number: int) -> str:
    fields = {
        "name": {"type": "string", "maxLength": 40},
        "email": {"type": "string", "format": "email"},
        "note": {"type": "string", "maxLength": 200},
        f"born{number}": {"type": "string", "format": "date-time"},
    }
    return lark_json({"type": "object", "properties": fields, "required": [*fields]})


def places(streams: list[Constraint]) -> list[Place]:
    return [place for stream in streams if (place := stream.at(TEXT))]


@pytest.fixture
def constraints():
    pool, wall_s = GrammarPool(TOY), itertools.count(step=0.005)
    assert pool.prepare(least_grammar_bytes(TOY.config.vocabulary))
    yield Constraints(TOY, Clocks(lambda: next(wall_s), lambda: 0), pool)
    pool.close()


@pytest.mark.long
@with_glibc
@pytest.mark.parametrize(("schemas", "drafts"), [(300, 0), (20, 8)])
def test_300_streams_all_get_the_right_masks_from_one_small_helper_that_lives(constraints, schemas, drafts):
    lengths = range(0, len(TEXT), 8)
    masks = {length: grammars_of(TOY).start(person(0)).after(TEXT[:length]).mask for length in lengths}
    streams = {in_lark(constraints, str(n % 8), person(n % schemas)): [*lengths] for n in range(300)}
    reached(next(iter(streams)), [])
    helpers = parents()[0].children()

    def step() -> bool:
        for stream, left in streams.items():
            if left and (place := stream.at(TEXT[: left[0]])):
                length = left.pop(0)
                assert place.state.mask == masks[length]
                for token in TEXT[length : length + drafts]:
                    place = place and stream.child(place, token)
        assert parents()[0].children() == helpers
        return not any(streams.values())

    assert wait_until(step, 3 * LIMIT_S)


@pytest.mark.long
@with_glibc
def test_drafts_are_followed_again_once_the_streams_that_filled_a_helper_have_ended(constraints):
    streams = [in_lark(constraints, str(number), person(number)) for number in range(300)]
    assert wait_until(lambda: any(each.state.fullness > FULL for each in places(streams)), LIMIT_S)
    streams.clear()
    later = in_lark(constraints, "later", person(0))

    assert wait_until(lambda: later.forget() or reached(later, TEXT).state.fullness < FULL / 2, LIMIT_S)
    assert wait_until(lambda: later.has_time_to_spare, LIMIT_S)


def test_a_tenant_that_fills_a_helper_neither_holds_up_nor_evicts_one_with_few_streams():
    turns, modest, greedy = HelperTurns[Stream](), Stream("modest"), [Stream() for _ in range(20)]
    for stream in [modest, *greedy]:
        turns.serve(stream, 0)

    assert turns.is_due(Stream("modest"), 0) and not turns.is_due(Stream(), 0)
    assert turns.next_to_leave(0, but=greedy[0]) is greedy[1]


def test_no_stream_starves_when_there_is_time_to_rebuild_only_a_few():
    turns, served_s = HelperTurns[Stream](), {Stream(): [0.0] for _ in range(100)}

    for now_s in range(300):
        due = [stream for stream in served_s if turns.is_due(stream, now_s)]
        for stream in due[:4]:
            turns.start(stream)
            turns.serve(stream, 0)
            served_s[stream].append(now_s)

    waits_s = [b - a for each in served_s.values() for a, b in itertools.pairwise([*each, 300])]
    assert max(waits_s) < 100 / 4 + 2 * TURN_WAIT_S
