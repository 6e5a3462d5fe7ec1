"""A small model of the same family drafts for a large one."""

import shutil
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from relay.backend.draft_network import load_network
from relay.backend.interface import PAGE_SLOTS, Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.draft_model import DraftModel, open_draft_model
from relay.options import ServingOptions
from relay.ring.messages import Job
from relay.speculation.drafters.draft_model import HintBoost, TrainedDrafter
from relay.speculation.drafters.path_cache import CATCH_UP_ROWS, LEAD_IN_ROWS, LEAST_LEAD_IN_ROWS, PathCache
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.speculation.interface import Hints, Path
from relay.worker.loading import load
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation
from tools.simulator.models import tiny_checkpoint, toy_checkpoint

SIBLING = TOY / "sibling"
PROMPT = "def read_settings(path):\n    with open(path) as file:\n"


def sibling_layers(capacity_pages: int = 1000) -> LayerRange:
    return LayerRange(open_checkpoint(SIBLING), range(2), capacity_pages * PAGE_SLOTS, poison=True)


def last_state(layers: LayerRange, tokens: list[int]) -> np.ndarray:
    handle, _ = layers.open(len(tokens), [])
    slots = np.arange(len(tokens), dtype=np.int32)
    rows = Rows(np.full_like(slots, handle), slots, np.ones_like(slots))
    states = layers.run(rows, layers.embed(np.array(tokens, np.int32)))
    layers.close(handle)
    return states[-1]


def path_of(text: list[int], drafts: tuple[int, ...] = ()) -> Path:
    return Path(text, drafts)


def sibling_cache(capacity_pages: int = 1000) -> PathCache:
    network = load_network(DraftModel(open_checkpoint(SIBLING)), toy_checkpoint(), PAGE_SLOTS)
    network.layers = sibling_layers(capacity_pages)
    return PathCache(network)


@pytest.mark.parametrize("capacity_pages", [1000, 100])
def test_a_path_gets_the_state_of_a_plain_run_whatever_came_before(capacity_pages):
    rng, plain, cache = Random(0), sibling_layers(), sibling_cache(capacity_pages)
    texts, answered = [[1] * length for length in (1, 16, 40, 300)], 0
    for _ in range(150):
        for text in texts:
            text += rng.choices((1, 2), k=rng.choice((0, 0, 1, 3)))
        paths = [path_of(rng.choice(texts), tuple(rng.choices((1, 2), k=rng.randrange(9)))) for _ in range(5)]

        done = cache.run(paths)

        answered += len(done.answered)
        for index, state in zip(done.answered, done.states, strict=True):
            assert np.array_equal(state, last_state(plain, [*paths[index].text, *paths[index].drafts]))
    assert answered > 150


@pytest.mark.parametrize("kinds", ["hybrid", "windowed"])
def test_so_it_does_from_a_draft_model_that_keeps_little_of_the_past(kinds):
    checkpoint, rng, answered = tiny_checkpoint(2048, kinds), Random(0), 0
    plain, network = whole_model(checkpoint), load_network(DraftModel(checkpoint), checkpoint, 4096)
    cache, text = PathCache(network), [1] * 240
    for _ in range(60):
        text += rng.choices((1, 2), k=rng.choice((0, 1, 3)))
        paths = [path_of(text, tuple(rng.choices((1, 2), k=rng.randrange(9)))) for _ in range(3)]

        done = cache.run(paths)

        answered += len(done.answered)
        for index, state in zip(done.answered, done.states, strict=True):
            assert np.array_equal(state, last_state(plain, [*text, *paths[index].drafts]))
    assert answered > 150 and network.layers.rerun_rows == 0


def test_only_the_end_of_a_long_prompt_is_read_over_several_passes_and_once_only():
    cache, text = sibling_cache(), [token % 4096 for token in range(3 * LEAD_IN_ROWS)]

    passes = [cache.run([path_of(text)]) for _ in range(LEAD_IN_ROWS // CATCH_UP_ROWS + 1)]

    assert [each.rows for each in passes] == [CATCH_UP_ROWS] * (LEAD_IN_ROWS // CATCH_UP_ROWS) + [0]
    assert np.array_equal(
        passes[-1].states[0], last_state(sibling_layers(), [text[0], *text[1 - LEAD_IN_ROWS :]])
    )


@pytest.mark.parametrize(("budget", "rows"), [(0, LEAST_LEAD_IN_ROWS), (200.5, 200)])
def test_less_of_it_is_read_if_the_answer_cannot_repay_that(budget, rows):
    done = sibling_cache().run([Path([1] * 2000, (), budget)])

    assert done.answered and done.rows == rows


@pytest.mark.parametrize("padding", [-64, 0, 128])
def test_a_model_that_drafts_for_itself_is_always_right_however_the_vocabulary_is_padded(padding):
    toy, sampling = toy_checkpoint(), Sampling(seed=3, temperature=0.9, top_p=0.9)
    served = open_checkpoint()
    served.config = replace(toy.config, vocabulary=toy.config.vocabulary + padding)
    drafter = TrainedDrafter(DraftModel(toy), served, 1000)
    text = toy.tokenizer().encode(PROMPT).ids
    output = decode(whole_model(toy), text, sampling, 20)
    paths = [path_of(text, tuple(output[:count])) for count in range(len(output))]
    draws = [Draw(sampling, len(text) + count) for count in range(len(output))]
    none = np.zeros(len(output), np.int32)

    choices = drafter.draft(None, none, None, Hints(none, none, lambda: paths), draws)

    assert choices.tokens[:, 0].tolist() == output


@pytest.mark.parametrize(("true_token", "rises"), [(7, True), (8, False)])
def test_the_hint_boost_is_learned_from_the_hints_that_it_got_wrong(true_token, rises):
    boost, text = HintBoost(), [1]
    before = boost.logits
    boost.expect(path_of(text, (2,)), token=7, strength=2.0, drafted=not rises)
    boost.learn()
    assert boost.logits == before

    text += [2, true_token]
    boost.learn()

    assert boost.logits > before if rises else boost.logits < before


def test_a_model_of_another_family_is_refused_and_a_worker_does_without_it(tmp_path):
    stranger = write_random_checkpoint(tmp_path)

    with pytest.raises(CheckpointError, match="share only"):
        open_draft_model(stranger, toy_checkpoint())
    loaded = load(toy_checkpoint(), None, range(2), 64, ServingOptions(draft_model=stranger))
    assert isinstance(loaded.drafter, RetrievalDrafter)


def streaming_s(draft_model, *, crash: bool = False) -> float:
    toy = toy_checkpoint()

    def reload(layers, _):
        return load(toy, None, layers, 2048, ServingOptions(draft_model=draft_model))

    sim = Simulation(checkpoint=toy, after_loading=reload)
    prompt, began_s = tuple(toy.tokenizer().encode(PROMPT).ids), sim.clock.now_s
    streams = [sim.submit_job(Job("", prompt, 60, Sampling(seed))) for seed in range(3)]
    if crash:
        sim.run_until(lambda: len(streams[0].tokens) >= 20)
        sim.crash(sim.stage(1))
    sim.finish()
    assert [stream.tokens for stream in streams] == [sim.unsplit(stream.job) for stream in streams]
    return sum(stream.arrivals_s[-1] - began_s for stream in streams)


@pytest.mark.long
@pytest.mark.untimed
def test_the_sibling_saves_trips_that_n_grams_alone_do_not(tmp_path):
    broken = shutil.copytree(SIBLING, tmp_path / "broken")
    (broken / "model.safetensors").write_bytes(b"")

    assert streaming_s(SIBLING) < 0.85 * streaming_s(broken)


def test_streams_stay_exact_through_a_crash():
    streaming_s(SIBLING, crash=True)
