"""A model with no drafter drafts what followed the rows that were most like this one."""

import inspect
import textwrap
from random import Random

import numpy as np
import pytest

from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.kernels.slots import link_rows
from relay.backend.layers import LayerRange
from relay.ring.messages import Job
from relay.speculation.drafters.retrieval import WINDOW, RetrievalDrafter
from relay.speculation.interface import Candidates, Hints
from relay.testbed.profile import Profile
from relay.worker.loading import Loaded, load
from tools.simulator import Simulation
from tools.simulator.models import toy_checkpoint
from tools.simulator.oracle_drafter import Answers, OracleDrafter

STATES = np.random.default_rng(0).standard_normal((2 * WINDOW, toy_checkpoint().config.width), np.float32)


class Request:
    """Rows whose states are named by their numbers in `STATES`."""

    def __init__(self) -> None:
        self.layers = LayerRange(toy_checkpoint(), range(1), 4 * WINDOW, for_drafter=True, poison=True)
        self.drafter, (self._sequence, _) = RetrievalDrafter(self.layers), self.layers.open(4 * WINDOW, [])
        self._slots = 0

    def add(self, tokens, states, parent_offset: int = 1) -> Rows:
        slots = np.arange(self._slots, self._slots + len(tokens), dtype=np.int32)
        self.rows, self._slots = Rows(slots * 0 + self._sequence, slots, slots * 0 + 1), int(slots[-1]) + 1
        self.rows.parent_offsets[0] = parent_offset
        self.layers.cache.reach(self.rows)
        link_rows(self.layers.cache.slots, self.rows, self.layers.context)
        self.drafter.note(self.rows, np.array(tokens, np.int32), STATES[list(states)])
        return self.rows

    def draft(self, hint: int = 0, matched: int = 0) -> Candidates:
        last, hints = (
            Rows(*(column[-1:] for column in self.rows)),
            Hints(np.array([hint]), np.array([matched])),
        )
        return self.drafter.draft(last, last.slots, STATES[:1], hints, [Draw(Sampling(0, temperature=0), 0)])


def test_a_like_state_finds_its_follower_though_the_tokens_differ():
    request = Request()
    request.add(range(100, 140), range(40))
    request.add([999], [7])

    found = request.draft()

    assert found.tokens[0, 0] == 108 and found.probabilities[0, 0] > 0.5 > found.probabilities[0, 1:].sum()


def test_rows_on_other_branches_have_no_vote():
    request = Request()
    request.add(range(100, 120), range(20))
    request.add([500, 501], [50, 51])
    request.add([600], [50], parent_offset=3)

    assert 501 not in request.draft().tokens


def test_a_long_match_from_beyond_the_window_is_still_followed():
    request = Request()
    request.add(range(1, 2 * WINDOW), range(1, 2 * WINDOW))

    assert request.draft(hint=3000, matched=32).tokens[0, 0] == 3000


def test_another_drafters_memory_names_no_token_outside_the_vocabulary():
    request = Request()
    request.add(range(40), range(40))
    keys = request.layers.cache.slots.drafter_keys
    keys[:] = np.random.default_rng(0).standard_normal(keys.shape)

    found = request.draft()

    assert not found.tokens.any() and not found.probabilities.any()


def streaming_s(*, retrieving: bool) -> float:
    toy = toy_checkpoint()

    def reload(layers, _):
        loaded = load(toy, None, layers, 2048, poison=True)
        return loaded if retrieving else Loaded(loaded.layers)

    sim = Simulation(checkpoint=toy, after_loading=reload)
    prompt = tuple(toy.tokenizer().encode(inspect.getsource(textwrap.TextWrapper._wrap_chunks)).ids[-300:])
    began_s, jobs = sim.clock.now_s, [Job(f"t{seed}", prompt, 80, Sampling(seed, 0.8)) for seed in range(3)]
    streams = [sim.submit_job(job) for job in jobs]
    sim.finish()
    assert [stream.tokens for stream in streams] == [sim.unsplit(job) for job in jobs]
    return sum(stream.arrivals_s[-1] - began_s for stream in streams)


@pytest.mark.long
@pytest.mark.untimed
def test_retrieval_saves_trips_that_n_grams_alone_do_not():
    assert streaming_s(retrieving=True) < 0.95 * streaming_s(retrieving=False)


def test_a_drafter_notes_a_prompt_that_is_read_in_long_chunks():
    noted = []

    class Noting(OracleDrafter):
        note_share = 0.0

        def note(self, rows, tokens, states):
            noted.extend(rows.slots.tolist())

    answers = Answers(Random(0), 64, hit_rate=0)
    answers.by_seed[0] = [0]
    sim = Simulation(
        profile=Profile(hops_ms=(1,) * 4, layer_row_us=5000),
        after_loading=lambda layers, each: each._replace(drafter=None if layers.start else Noting(answers)),
    )
    sim.submit_job(Job("", (1, 2, 3) * 100, 2, Sampling(0)))
    sim.finish()

    assert set(noted) >= set(range(300))
