"""A ring's status names the one thing that holds its drafts back. Each is staged here, in virtual time."""

from collections import Counter
from random import Random
from typing import get_args

import pytest

from relay.backend.interface import Sampling
from relay.cli.status import DRAFT_LIMITS
from relay.ring.messages import DraftLimit, Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tests.simulator.drafters import Drafter
from tests.simulator.load import job
from tests.simulator.stories import pause
from tools.simulator import Simulation
from tools.simulator.oracle_drafter import Answers

STATUS_S, SLOW_START_S = 0.1, 1.5


def ring(streams, *, row_us=40, mbit_s=1000, hit_rate=0.8, hard=0, mode="adaptive", tokens=400) -> Simulation:
    """The first `hard` streams are never guessed."""
    rng, answers = Random(0), Answers(Random(0), 64, hit_rate, claim=0.5)
    sim = Simulation(
        profile=Profile((20, 50, 60, 30), mbit_s, layer_step_ms=5, layer_row_us=row_us),
        speculation=SpeculationConfig.parse(mode),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else Drafter(answers)),
        poison=False,
        spares=0,
        disk_bytes=0,
    )
    for seed in range(streams):
        each = Job("tenant", tuple(rng.choices(range(64), k=16)), tokens, Sampling(seed, 2.0))
        text = *each.prompt, *sim.unsplit(each)
        answers.by_seed[seed] = [(token + 32 * (seed < hard)) % 64 for token in text]
        sim.submit_job(each, seed / streams)
    return sim


def usual_limit(sim: Simulation, after_s: float = 2 * SLOW_START_S, for_s: float = 1) -> str:
    """The one that most statuses name, while streams are running."""
    sim.run_for(after_s)
    seen = Counter()
    for _ in range(round(for_s / STATUS_S)):
        sim.run_for(STATUS_S)
        assert sim.statuses[0].sequences
        seen[sim.statuses[0].draft_limit] += 1
    return seen.most_common(1)[0][0]


@pytest.mark.parametrize(
    ("limit", "settings"),
    [
        ("off", {"streams": 1, "mode": "off"}),
        ("fixed_depth", {"streams": 1, "mode": "fixed:2"}),
        ("none", {"streams": 1}),
        ("load", {"streams": 16, "row_us": 2200}),
        ("links", {"streams": 8, "mbit_s": 0.5}),
        ("floor", {"streams": 4, "row_us": 2200, "hard": 1, "tokens": 64}),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
@pytest.mark.long
def test_a_status_names_what_limits_drafts(limit, settings):
    assert usual_limit(ring(**settings)) == limit


def test_a_new_ring_names_its_slow_start_until_that_is_over():
    sim = ring(1)

    assert usual_limit(sim, after_s=0.5, for_s=0.5) == "slow_start"
    assert usual_limit(sim, after_s=SLOW_START_S) == "none"


def test_prompts_are_named_while_they_wait():
    sim, rng = ring(1, row_us=400), Random(1)
    sim.run_for(2 * SLOW_START_S)
    for _ in range(30):
        sim.submit_job(job(rng, "other", prompt_tokens=200, max_tokens=1))

    assert usual_limit(sim, after_s=0.3) == "prompts"


def test_the_ledger_is_named_as_its_funds_run_low_and_while_it_rests():
    sim = ring(2, row_us=2200, hard=2, tokens=48)

    sim.run_until(lambda: sim.statuses[0].draft_limit == "ledger_funds")
    sim.run_until(lambda: sim.statuses[0].draft_limit == "ledger_rests")
    before = sim.statuses[0].tally
    sim.run_until(lambda: sim.statuses[0].tally.committed > before.committed)
    assert (sim.statuses[0].draft_limit, sim.statuses[0].tally.drafts) == ("ledger_rests", before.drafts)

    sim.finish()
    sim.run_for(3 * STATUS_S)
    assert sim.statuses[0].draft_limit == "none"


def test_a_twin_names_its_takeover():
    sim, rng = Simulation(standby=True, capacity_pages=8000, poison=False), Random(0)
    for number in range(60):
        sim.submit_job(job(rng, "a", 20, 400), number / 100)
    sim.run_for(2)
    assert "takeover" not in [status.draft_limit for status in sim.statuses]

    pause(sim, sim.stage(2))

    sim.run_until(lambda: "takeover" in [status.draft_limit for status in sim.statuses], limit_s=1)


def test_relay_status_has_words_for_each():
    assert set(DRAFT_LIMITS) == set(get_args(DraftLimit))
