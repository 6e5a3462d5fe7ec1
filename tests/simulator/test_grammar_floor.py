"""Promise 5 under a grammar: speculation takes none of the time that committed tokens' masks need."""

import itertools
from collections import Counter

import pytest

from relay.backend.interface import Sampling
from relay.grammar.constraint import Clocks, Constraint, Constraints
from relay.grammar.lark.grammars import regex_grammar
from relay.grammar.spec import Grammar
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation
from tools.simulator.models import toy_checkpoint

GRAMMAR = regex_grammar("[a-z ]{500}")


def test_one_machine_follows_a_grammar_once(monkeypatch):
    counts, real = Counter[str](), Constraint.__init__
    monkeypatch.setattr(Constraint, "__init__", lambda *given: counts.update([mode]) or real(*given))
    for mode in ("off", "adaptive"):
        sim = Simulation(stages=1, checkpoint=toy_checkpoint(), speculation=SpeculationConfig.parse(mode))
        sim.submit_job(Job("tenant", (1, 2, 3), 60, Sampling(1, 2.0, grammar=Grammar(lark=GRAMMAR))))
        sim.finish()

    assert counts["adaptive"] == counts["off"]


def seconds_for(mode: str, stages: int, mask_s: float) -> float:
    def constraints(sim: Simulation) -> Constraints:
        ticks = itertools.count()
        return Constraints(toy_checkpoint(), Clocks(lambda: sim.clock.now_s, lambda: mask_s * next(ticks)))

    speculation = SpeculationConfig.parse(mode)
    sim = Simulation(
        stages=stages, checkpoint=toy_checkpoint(), speculation=speculation, constraints=constraints
    )
    for seed in range(8):
        sim.submit_job(Job("tenant", (1, 2, 3), 60, Sampling(seed, 1.0, grammar=Grammar(lark=GRAMMAR))))
    sim.finish()
    assert all(each.tokens == sim.unsplit(each.job) for each in sim.streams)
    return max(each.arrivals_s[-1] - each.sent_s for each in sim.streams)


@pytest.mark.long
@pytest.mark.parametrize(("stages", "mask_ms"), [(1, 0.5), (1, 1), (1, 3), (4, 3), (4, 5), (4, 10)])
def test_drafts_take_no_time_that_a_tenants_masks_need(stages, mask_ms):
    on_s, off_s = (seconds_for(mode, stages, mask_ms / 1000) for mode in ("adaptive", "off"))

    assert 0.95 * on_s <= off_s
