"""Steps are bounded in bytes, whatever a row or an opening weighs. Simulated links refuse a long frame."""

from relay.backend.interface import Sampling
from relay.grammar.lark.grammars import MAX_GRAMMAR_BYTES, regex_grammar
from relay.grammar.spec import Grammar
from relay.model.checkpoint import open_checkpoint
from relay.ring.messages import Job
from relay.testbed.profile import Profile
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation

# Rows cost so little that only their bytes limit a step.
CHEAP_ROWS = Profile(hops_ms=(5, 5, 5, 5), layer_step_ms=20, layer_row_us=1)
LLAMA_70B_WIDTH = 8192


def assert_exact_with_nothing_lost(sim: Simulation) -> None:
    sim.finish()
    sim.run_for(0.5)
    assert [stream.tokens for stream in sim.streams] == [sim.unsplit(stream.job) for stream in sim.streams]
    assert sim.statuses[0].tally.rebuilds == 0


def test_a_long_prompt_of_a_70b_models_rows_fits_its_frames(tmp_path):
    folder = write_random_checkpoint(
        tmp_path, layers=3, width=LLAMA_70B_WIDTH, context=4096, intermediate_size=32, head_dim=32
    )
    sim = Simulation(
        checkpoint=open_checkpoint(folder),
        stages=3,
        spares=0,
        profile=CHEAP_ROWS,
        poison=False,
        capacity_pages=256,
    )
    sim.submit([1 + number % 60 for number in range(2100)], max_tokens=3)
    assert_exact_with_nothing_lost(sim)


def test_many_tiny_prompts_with_long_grammars_fit_their_frames():
    grammar = regex_grammar("[a-z]+") + " " * (MAX_GRAMMAR_BYTES - 1000)
    sim = Simulation(stages=3, profile=CHEAP_ROWS, capacity_pages=8192)
    sim.workers[sim.stage(0)].engine.stall(1)  # So that they are all waiting for one step.
    for seed in range(300):
        sim.submit_job(Job("a", (1, 2), 1, Sampling(seed, grammar=Grammar(lark=grammar))))
    assert_exact_with_nothing_lost(sim)
