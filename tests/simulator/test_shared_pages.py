"""Streams with one system prompt hold the same pages on every stage, so each stage reads them once a step."""

import pytest

from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tests.simulator.prompts import text
from tests.simulator.stories import assert_exact_and_freed
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint

pytestmark = pytest.mark.long

STREAMS, SHARED_TOKENS = 5, 600


def distinct_prefixes(sim, stage):
    """Of the streams that are open there, by their pages in memory."""
    cache = sim.workers[sim.stage(stage)].runner.loaded.layers.cache
    tables = [cache.slots.tables[sequence, : SHARED_TOKENS // PAGE_SLOTS] for sequence in cache._open]
    assert len(tables) == STREAMS
    return len({table.tobytes() for table in tables})


@pytest.mark.parametrize(
    ("cache", "apart_s", "crashed"),
    [("auto", 0, None), ("auto", 0.03, 2), ("int8", 0, 0), ("int8", 0.3, 2)],
)
def test_streams_that_come_together_share_their_pages_also_after_a_failover(cache, apart_s, crashed):
    sim = Simulation(checkpoint=tiny_checkpoint(4096).with_cache(cache), speculation=SpeculationConfig("off"))
    prompts = [text("system", SHARED_TOKENS) + text(number, 20) for number in range(STREAMS)]
    streams = [
        sim.submit_job(Job("team", prompt, 40, Sampling(number)), number * apart_s)
        for number, prompt in enumerate(prompts)
    ]
    sim.run_until(lambda: all(stream.tokens for stream in streams))
    if crashed is not None:
        sim.crash(sim.stage(crashed))
    sim.run_until(lambda: all(len(stream.tokens) >= 12 for stream in streams))

    assert [distinct_prefixes(sim, stage) for stage in range(4)] == [1] * 4
    assert_exact_and_freed(sim)
