"""A stage's grammars run where they can be killed. That changes no mask, and ends no other stream."""

import itertools
import subprocess
import sys
from pathlib import Path
from random import Random

import httpx
import numpy as np
import pytest

from relay.front.gbnf.lark import to_lark
from relay.grammar.constraint import Clocks, Constraints, Place
from relay.grammar.engines import engines_of
from relay.grammar.lark.grammars import GrammarError, grammars_of, regex_grammar
from relay.grammar.lark.memory import HELPERS, least_grammar_bytes
from relay.grammar.lark.pool import GrammarPool
from relay.grammar.spec import Grammar
from relay.system.processes import wait_until
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.traffic.schemas import draw_schema
from tests.gateway.gbnf import SQL
from tests.processes import have_ended
from tests.ring.grammars import LIMIT_S, Mortal, in_lark, parents, reached, rows
from tests.support.toy import TOKENIZER, TOY, lark_json, walk

pytestmark = pytest.mark.long

DASHES = TOKENIZER.encode("QQQ" + "-" * 3200).ids
AMBIGUOUS = "start: /[QZ]/ /[QZ]/ /[QZ]/ w*\nw: {}\nc: {}".format(
    *(" | ".join([x] * 640) for x in ("c", '"-"'))
)
HOSTILE = {
    "time": (AMBIGUOUS, DASHES),
    "stack": (
        "start: t0\n" + "".join(f"t{at:x}: t{at + 1:x}\n" for at in range(9000)) + f't{9000:x}: "b"',
        [],
    ),
    "lexer": (regex_grammar("((.{1,99}a){1,99}b){1,99}c"), TOKENIZER.encode("ab" * 3000).ids),
}


@pytest.fixture
def pool():
    pool = GrammarPool(TOY)
    yield pool
    pool.close()


@pytest.fixture
def constraints(pool):
    wall_s = itertools.count(step=100)  # No debt lasts.
    return Constraints(TOY, Clocks(lambda: next(wall_s), lambda: 0), pool)


class Innocent:
    """A stream whose every mask is held to that of a grammar in this process."""

    def __init__(self, constraints: Constraints, seed: int) -> None:
        grammar = lark_json(draw_schema(seed))
        self._tokens, self._masks = walk(grammars_of(TOY).start(grammar), Random(seed))
        self.constraint = in_lark(constraints, f"tenant {seed}", grammar)
        self._lengths = itertools.cycle(range(len(self._tokens)))

    def step(self) -> None:
        length = next(self._lengths)
        assert reached(self.constraint, self._tokens[:length]).state.mask == self._masks[length]


@pytest.mark.parametrize(("grammar", "text"), HOSTILE.values(), ids=HOSTILE)
def test_a_grammar_that_passes_a_hard_limit_ends_its_own_stream_alone(constraints, grammar, text):
    others = [Innocent(constraints, seed) for seed in range(2 * HELPERS)]
    hostile = in_lark(constraints, "mallory", grammar)

    def step() -> Place | None:
        for other in others:
            other.step()
        return hostile.at(text)

    with pytest.raises(GrammarError, match="too much time, memory or stack"):
        wait_until(step, LIMIT_S)
    for other in others * 10:
        other.step()


@pytest.mark.parametrize("victims", ["helpers", "parent", "both"])
def test_no_mask_changes_however_often_the_processes_are_killed(constraints, victims):
    streams = [Innocent(constraints, seed) for seed in range(2 * HELPERS)]
    for _ in range(4):
        for stream in streams * 5:
            stream.step()
        helpers = [helper for parent in parents() for helper in parent.children()]
        killed = helpers * (victims != "parent") + parents() * (victims != "helpers")
        for process in killed:
            process.kill()
        assert have_ended(killed)
    for stream in streams * 5:
        stream.step()


def test_a_helper_that_is_replaced_changes_no_mask_and_blames_no_stream(pool, constraints):
    grammar, text = regex_grammar("[0-9]+x"), TOKENIZER.encode("1").ids * 3
    stream = in_lark(constraints, "a", grammar)
    pool.prepare(least_grammar_bytes(TOY.config.vocabulary))  # So that there is one helper.

    for _ in range(4):
        helper = reached(stream, text[:2]).state.helper
        processes = parents()[0].children()
        pool.replace(helper)

        assert have_ended(processes)
        assert reached(stream, text).state.mask == grammars_of(TOY).start(grammar).after(text).mask


@pytest.mark.parametrize("seed", range(3))
def test_a_helper_reviews_draws_as_this_process_does(constraints, seed):
    lark, scores = to_lark(SQL), np.random.default_rng(seed).random((40, TOY.config.vocabulary), np.float32)
    stream, state, text = in_lark(constraints, "a", lark), grammars_of(TOY).start(lark), []

    for row in scores:
        if state.mask:  # It has ended.
            break
        text.append(stream.review(reached(stream, text), int(row.argmax()), row.copy, is_refused=False))
        assert text[-1] == state.review(int(row.argmax()), row.copy)
        state = state.after(text[-1:])

    assert TOKENIZER.decode(text).startswith("SELECT")


def test_a_paused_helper_holds_up_one_tenant_whose_answer_is_then_right(constraints):
    grammar, text = regex_grammar("[0-9]+x"), TOKENIZER.encode("12").ids
    streams = [in_lark(constraints, str(number), grammar) for number in range(2 * HELPERS)]
    for stream in streams:
        reached(stream, [])
    expected = grammars_of(TOY).start(grammar).after(text).mask
    paused = parents()[0].children()[0]

    paused.suspend()
    masks = [(place := stream.at(text)) and place.state.mask for stream in streams]
    paused.resume()

    assert None in masks and set(masks) <= {None, expected}
    assert [reached(stream, text).state.mask for stream in streams] == [expected] * len(streams)


def test_a_stream_that_has_got_past_one_death_outlives_another_as_it_is_rebuilt(constraints):
    grammar, text = regex_grammar("[0-9]+x"), TOKENIZER.encode("1").ids * 3
    stream = in_lark(constraints, "a", grammar)

    def kill_while_asked(asked: list[int]) -> None:
        (helper,) = parents()[0].children()
        helper.suspend()
        assert stream.at(asked) is None
        helper.kill()
        assert have_ended([helper])

    reached(stream, text[:1])
    kill_while_asked(text[:2])
    reached(stream, text[:2])
    reached(stream, text)
    stream.forget()
    kill_while_asked(text)

    assert reached(stream, text).state.mask == grammars_of(TOY).start(grammar).after(text).mask


@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux chooses a process to end.")
def test_a_machine_out_of_memory_ends_a_helper_first(constraints):
    reached(in_lark(constraints, "a", regex_grammar("a")), [])
    (helper,) = parents()[0].children()

    assert Path(f"/proc/{helper.pid}/oom_score_adj").read_text().strip() == "1000"


def test_a_draft_that_kills_a_helper_does_not_end_its_stream(constraints):
    stream, text = in_lark(constraints, "a", AMBIGUOUS), []

    def draft_until_forgotten() -> bool:
        place = reached(stream, text)
        stream.by_slot[0] = place
        for token in DASHES:
            place = place and stream.child(place, token)
        return not stream.by_slot

    assert wait_until(draft_until_forgotten, LIMIT_S)
    assert reached(stream, text).state.mask == grammars_of(TOY).start(AMBIGUOUS).after(text).mask


def test_a_stage_outlives_a_grammar_that_would_hang_it():
    body = {
        "prompt": "#",
        "max_tokens": 100,
        "grammar": AMBIGUOUS,
        "logit_bias": {DASHES[9]: 100},
        "user": "m",
    }
    with local_cluster(Options(profile="lan", stages=2, stall_s=LIMIT_S)) as cluster:
        before = {node.pid for node in cluster.nodes()}

        reply = httpx.post(f"{cluster.url}/v1/completions", json=body, timeout=LIMIT_S)

        assert reply.json()["error"]["code"] == "grammar_too_costly"
        assert {node.pid for node in cluster.nodes()} == before


STAGE = """
import sys
from relay.grammar.lark.pool import GrammarPool, MustWait
from relay.model.checkpoint import open_checkpoint
pool = GrammarPool(open_checkpoint())
while True:
    try:
        pool.start("a", 'start: "a"')
        break
    except MustWait:
        pass
print(flush=True)
sys.stdin.read()
"""


def test_helpers_import_nothing_from_the_current_folder_and_end_with_their_stage(tmp_path):
    (tmp_path / "msgspec.py").write_text("open('ran', 'w')")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-P", "-c", STAGE], cwd=tmp_path, **pipes) as stage:
        assert stage.stdout.readline()
        (parent,) = parents(stage.pid)
        (helper,) = parent.children()
        helper.suspend()
        stage.kill()

    assert have_ended([parent, helper]) and not (tmp_path / "ran").exists()


@pytest.mark.parametrize("fatal", [1, 2, 6])
def test_a_replay_takes_few_runs_even_after_a_helper_was_killed(fatal):
    constraints = Mortal({fatal})

    reached(in_lark(constraints, "a", lark_json({"type": "object"})), rows(1000)[:8000])

    assert constraints.questions < 20


def test_two_deaths_in_long_runs_do_not_end_a_stream_but_a_third_in_a_short_one_does():
    grammar, text = lark_json({"type": "object"}), rows(100)

    reached(in_lark(Mortal({4, 8}), "a", grammar), text)
    with pytest.raises(GrammarError):
        reached(in_lark(Mortal({4, 8, 13}), "a", grammar), text)


def test_a_long_document_can_be_resumed():
    engines_of(TOY).check_resumed(Grammar(lark=lark_json({"type": "object"})), rows(4000)[:40_000])


def test_one_tenants_long_documents_all_catch_up_and_do_not_evict_each_other(constraints):
    text, grammar = rows(1500), lark_json({"type": "object"})
    streams = [in_lark(constraints, "a", grammar) for _ in range(6)]
    places = [reached(each, text[:12_000]) for each in streams]

    for length in range(12_001, 12_060):
        assert all(each.at(text[: length - 1]) is place for each, place in zip(streams, places, strict=True))
        places = [reached(each, text[:length]) for each in streams]

    assert places[0].state.mask == grammars_of(TOY).start(grammar).after(text[:length]).mask
