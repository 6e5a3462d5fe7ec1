"""What the last stage answers to windows that reach it together."""

import numpy as np
import pytest

from relay.backend.interface import Sampling
from relay.backend.reference import decode, whole_model
from relay.grammar.constraint import Clocks, Constraints
from relay.ring.later_stages import LastStage
from relay.ring.messages import Batch, Cost, Work
from relay.ring.stage_cache import StageCache
from relay.speculation.windows import SequenceHeader, Window
from tools.simulator.models import timeless_constraints, tiny_checkpoint

PROMPT = (5, 6, 7)


def answers(last: LastStage, embed, windows: list[Window]) -> dict[int, int]:
    """Every token that the last stage vouches for, by position, when all the windows wait for one step."""
    for window in windows:
        states = embed(np.array(window.tokens, np.int32)).tobytes()
        last.receive(Batch(1, 1, 0, step_rows=64, windows=(window,), states=states), now_s=0)
    tokens = {}
    while last.step(now_s=0):
        for verdict in last.finish(now_s=0)[0].message.verdicts:
            tokens |= dict(enumerate(verdict.tokens, verdict.position))
    return tokens


@pytest.mark.parametrize("drafted", [0, 2])
def test_penalties_stay_exact_when_a_late_verdict_puts_the_first_stage_ahead_of_the_last(drafted):
    """The first stage rebuilds, hears the old epoch's verdict, and goes on without awaiting the new."""
    sampling, layers = Sampling(seed=1, frequency_penalty=2.0), whole_model(tiny_checkpoint())
    text = (*PROMPT, *decode(layers, PROMPT, sampling, 30))
    first, second = len(PROMPT) + drafted, len(PROMPT) + 6
    rebuilt = Window(
        0,
        1,
        0,
        text[:first],
        len(PROMPT),
        rollback=(),
        header=SequenceHeader(64, sampling, len(PROMPT), PROMPT),
    )
    caught_up = Window(0, 1, first, text[first:second], committed_slots=second)
    last = LastStage(1, StageCache(layers), Cost(0, 0), timeless_constraints(tiny_checkpoint()))

    tokens = answers(last, layers.embed, [rebuilt, caught_up])
    for slot in range(second, len(text) - 1):
        tokens |= answers(
            last, layers.embed, [Window(0, 1, slot, text[slot : slot + 1], committed_slots=slot + 1)]
        )

    assert tokens == {position: text[position] for position in tokens}
    assert len(text) - 1 in tokens


def test_it_reports_the_time_of_its_sampling_apart_from_that_of_its_layers():
    layers, now_s = whole_model(tiny_checkpoint()), [0.0]

    def taking(seconds: float, work):
        return lambda *arguments: now_s.append(now_s[-1] + seconds) or work(*arguments)

    layers.run, layers.sample = taking(1, layers.run), taking(4, layers.sample)
    constraints = Constraints(tiny_checkpoint(), Clocks(lambda: now_s[-1], lambda: 0))
    last = LastStage(1, StageCache(layers), Cost(0, 0), constraints)
    window = Window(0, 1, 0, PROMPT, 3, rollback=(), header=SequenceHeader(64, Sampling(1), 3, PROMPT))
    states = layers.embed(np.array(PROMPT, np.int32)).tobytes()
    last.receive(Batch(1, 1, 0, step_rows=64, windows=(window,), states=states), now_s=0)
    last.step(now_s=0)

    assert last.finish(now_s[-1])[0].message.loads[-1].work == Work(1, 3, seconds=5, sampling_s=4)
