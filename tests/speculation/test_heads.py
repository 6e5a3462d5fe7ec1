"""MTP and EAGLE-3 heads: they draft what llama.cpp's do, and get the states that they need across a ring."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from huggingface_hub import constants
from safetensors.numpy import load_file, save_file

from relay.agent.host.preflight import find_draft_model
from relay.backend.draft_network import load_network
from relay.backend.footprint import DRAFTER_STATES
from relay.backend.interface import Draw, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.backend.reference import decode, whole_model
from relay.backend.shortlist import COMMON_TOKENS, RECENT_TOKENS, Shortlist
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint
from relay.model.draft_model import open_draft_model
from relay.options import ServingOptions
from relay.ring.messages import Job
from relay.speculation import interface
from relay.speculation.drafters.draft_model import TrainedDrafter
from relay.speculation.windows import MAX_LEAD_IN_ROWS
from relay.system.terminal import open_terminal
from relay.worker.loading import load
from tests.speculation.heads import CONVERTED, KINDS, OWN_HEADS, write_pair
from tools.random_model import write_random_checkpoint
from tools.simulator import Simulation

NONE = np.zeros(1, np.int32)
GREEDY = Sampling(seed=0, temperature=0)


def true_states(model: Checkpoint, taps: tuple[int, ...], text: list[int]) -> np.ndarray:
    """`[position, tap, column]`, each from a range that ends at its tap."""
    slots, states = np.arange(len(text), dtype=np.int32), []
    for tap in sorted(set(taps)):
        layers = LayerRange(model, range(tap + 1), 4096)
        rows = Rows(slots * 0 + layers.open(len(text), [])[0], slots, slots * 0 + 1)
        states.append(layers.run(rows, layers.embed(np.array(text, np.int32))))
    return np.stack(states, axis=1)


def chain(drafter: TrainedDrafter, text: list[int], depth: int) -> list[int]:
    drafts: list[int] = []
    for position in range(len(text), len(text) + depth):
        hints = interface.Hints(NONE, NONE, lambda: [interface.Path(text, drafts)])
        drafts.append(int(drafter.draft(None, NONE, None, hints, [Draw(GREEDY, position)]).tokens[0, 0]))
    return drafts


@pytest.mark.parametrize("converted", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_each_kind_drafts_the_tokens_that_llama_cpp_does_several_deep(kind, converted, tmp_path):
    files = CONVERTED / f"{kind if kind in OWN_HEADS else 'model'}.gguf", CONVERTED / f"{kind}.gguf"
    model_path, draft_path = files if converted else write_pair(kind, tmp_path)
    model, recorded = open_checkpoint(model_path), json.loads((CONVERTED / "drafts.json").read_text())[kind]
    draft = open_draft_model(None if kind in OWN_HEADS else draft_path, model)
    drafter, whole, text = TrainedDrafter(draft, model, 256), recorded["text"], []
    states = true_states(model, draft.taps, whole) if draft.taps else None
    if kind in OWN_HEADS:  # llama.cpp also runs the first token, on a state of zeros.
        drafter.absorb(interface.Feedback(NONE, NONE, 0 * states[:1], [text], [-1]))

    for length, theirs in recorded["drafts"].items():
        fed = range(max(len(text) - 1, 0), int(length) - 1)
        text += whole[len(text) : int(length)]
        if draft.taps:
            drafter.absorb(interface.Feedback(NONE, NONE, states[fed], [text] * len(fed), fed))
        assert chain(drafter, text, len(theirs)) == theirs, length
    assert sum(len(theirs) == 4 for theirs in recorded["drafts"].values()) > 10


@pytest.mark.parametrize("other", [{"width": 64}, {"vocabulary": 80}, {"layers": 4}])
@pytest.mark.parametrize("converted", [False, True])
def test_a_head_for_another_model_is_refused_in_one_line(converted, other, tmp_path):
    stranger = open_checkpoint(write_random_checkpoint(tmp_path / "stranger", **{"layers": 6} | other))
    path = CONVERTED / "speculators.gguf" if converted else write_pair("speculators", tmp_path)[1]

    with pytest.raises(CheckpointError, match=r"\A.* cannot draft for stranger: .*\Z"):
        open_draft_model(path, stranger)


@pytest.mark.parametrize(
    ("name", "tensor"),
    [
        ("fc_norm.0.weight", np.ones(32, "f4")),
        ("midlayer.self_attn.q_norm.weight", np.ones(16, "f4")),
        ("d2t", np.zeros(40, "f4")),
        ("d2t", np.zeros(0, "i8")),
    ],
)
def test_a_head_that_would_be_misread_is_refused(name, tensor, tmp_path):
    model, head = write_pair("eagle3", tmp_path)
    save_file(load_file(head / "model.safetensors") | {name: tensor}, head / "model.safetensors")

    with pytest.raises(CheckpointError, match=r"no use for|no list of tokens"):
        open_draft_model(head, open_checkpoint(model))


def test_a_head_with_fc_norm_norms_each_tap_by_itself(tmp_path):
    (model, head), rng = write_pair("eagle3", tmp_path), np.random.default_rng(0)
    gains, tapped = (
        rng.random((3, 32), np.float32),
        rng.standard_normal((5, 3, 32), np.float32) * [[1], [9], [99]],
    )
    tensors = load_file(head / "model.safetensors")
    norms = {f"model.fc_norm.{tap}.weight": each for tap, each in enumerate(gains)}
    save_file(tensors | norms, head / "model.safetensors")
    fields = {"fc_norm": True, "eagle_aux_hidden_state_layer_ids": [2, 3, 5]}
    (head / "config.json").write_text(json.dumps(json.loads((head / "config.json").read_text()) | fields))
    served = open_checkpoint(model)

    states = load_network(open_draft_model(head, served), served, 64).state_of(tapped.astype(np.float32))

    normed = tapped / np.sqrt(np.square(tapped).mean(axis=2, keepdims=True)) * gains
    np.testing.assert_allclose(states, normed.reshape(5, -1) @ tensors["fc.weight"].T, atol=1e-4)


def test_a_pickled_head_is_refused_with_the_way_to_convert_it(tmp_path):
    model, head = write_pair("eagle3", tmp_path)
    (head / "model.safetensors").rename(head / "pytorch_model.bin")

    with pytest.raises(CheckpointError, match=r"\A.*convert_hf_to_gguf.*\Z"):
        open_draft_model(head, open_checkpoint(model))


def test_a_head_keeps_a_bounded_number_of_states_however_many_streams_feed_it(tmp_path):
    model, head = map(Path, write_pair("eagle3", tmp_path))
    served = open_checkpoint(model)
    drafter, positions = TrainedDrafter(open_draft_model(head, served), served, 4096), range(128)
    texts, hints = [[1] * 129 for _ in range(DRAFTER_STATES // 128 + 1)], interface.Hints(NONE, NONE)
    for text in texts:
        drafter.absorb(interface.Feedback(NONE, NONE, np.ones((128, 3, 32), "f4"), [text] * 128, positions))

    def drafts_after(text: list[int]) -> bool:
        asked = hints._replace(get_paths=lambda: [interface.Path(text, ())])
        return drafter.draft(None, NONE, None, asked, [Draw(GREEDY, 129)]).probabilities.any()

    assert not drafts_after(texts[0]) and drafts_after(texts[1])


def test_a_head_that_drafts_tokens_outside_the_vocabulary_is_passed_over(tmp_path):
    model, head = write_pair("eagle3", tmp_path)
    tensors = load_file(head / "model.safetensors")
    save_file(tensors | {"d2t": tensors["d2t"] + 10}, head / "model.safetensors")

    drafter = load(open_checkpoint(model), None, range(2), 64, ServingOptions(draft_model=head)).drafter

    assert drafter.description.startswith("retrieval") and "tokens that model lacks" in drafter.description


@pytest.mark.parametrize("width", [16, 96], ids=["floats", "int8"])
def test_a_rare_token_can_be_drafted_once_it_has_been_seen_and_until_many_others_have(width):
    vocabulary, rare = COMMON_TOKENS + 3 * RECENT_TOKENS, COMMON_TOKENS + RECENT_TOKENS
    matrix = np.zeros((vocabulary, width), np.float32)
    matrix[7], matrix[rare] = 1, 2
    shortlist = Shortlist("F32", matrix.view(np.uint8), vocabulary, np.arange(rare, dtype=np.int32))

    def best() -> int:
        return shortlist.top_k(np.ones((1, width), np.float32), NONE, NONE, [Draw(GREEDY, 1)], 1)[0][0, 0]

    assert best() == 7
    shortlist.admit(NONE + rare)
    assert best() == rare
    shortlist.admit(np.arange(vocabulary - RECENT_TOKENS, vocabulary))
    assert best() == 7


def test_a_drafter_names_only_the_tokens_that_a_request_allows():
    matrix = np.zeros((64, 16), np.float32)
    matrix[7], matrix[4] = 2, 1
    shortlist = Shortlist("F32", matrix.view(np.uint8), 64, np.arange(64, dtype=np.int32))
    draw = Draw(Sampling(0, temperature=0, allowed_tokens=(3, 4)), 1)

    assert shortlist.top_k(np.ones((1, 16), np.float32), NONE, NONE, [draw], 1)[0][0, 0] == 4


class Ring:
    """A simulated ring, which records the states that its head is given."""

    def __init__(self, kind: str, folder: Path) -> None:
        model, draft = write_pair(kind, folder)
        self.model, self.fed = open_checkpoint(model), {}
        self._serving = ServingOptions(draft_model=None if kind == "mtp" else draft)
        self.taps = open_draft_model(draft, self.model).taps
        self.sim = Simulation(checkpoint=self.model, after_loading=self._load)

    def _load(self, layers, _):
        loaded = load(self.model, None, layers, 2048, self._serving, poison=True)
        if drafter := loaded.drafter:
            absorb = drafter.absorb

            def record(feedback):
                self.fed |= dict(zip(feedback.positions, feedback.states, strict=True))
                absorb(feedback)

            drafter.absorb = record
        return loaded

    def assert_fed_truly(self, stream, first: int) -> None:
        """The head has had the model's own states, from before `first` and for most positions since."""
        assert stream.tokens == self.sim.unsplit(stream.job)
        truths = true_states(self.model, self.taps, [*stream.job.prompt, *stream.tokens])
        assert self.fed.keys() >= set(range(first, first + MAX_LEAD_IN_ROWS // 2))
        for position, state in self.fed.items():
            assert np.linalg.norm(state - truths[position]) < 0.05 * np.linalg.norm(truths[position]), (
                position
            )


@pytest.mark.parametrize("kind", ["mtp", "eagle3", "speculators"])
def test_a_head_gets_the_true_states_of_a_prompts_end_even_from_the_prefix_cache(kind, tmp_path):
    ring, prompt = Ring(kind, tmp_path), tuple(np.random.default_rng(0).integers(1, 64, 600).tolist())
    for seed in range(2):
        ring.fed.clear()
        stream = ring.sim.submit_job(Job("", prompt, 12, Sampling(seed)))
        ring.sim.finish()

        ring.assert_fed_truly(stream, first=len(prompt) - MAX_LEAD_IN_ROWS + 12)
        assert min(ring.fed) >= len(prompt) - MAX_LEAD_IN_ROWS


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("stage", range(4))
def test_a_head_gets_them_again_after_any_stage_is_replaced(stage, tmp_path):
    ring, prompt = (
        Ring("speculators", tmp_path),
        tuple(np.random.default_rng(0).integers(1, 64, 150).tolist()),
    )
    stream = ring.sim.submit_job(Job("", prompt, 24, Sampling(0)))
    ring.sim.run_until(lambda: len(stream.tokens) >= 4)

    ring.sim.crash(ring.sim.stage(stage))
    ring.sim.run_for(0.5)
    ring.fed.clear()
    ring.sim.finish()

    ring.assert_fed_truly(stream, first=0)


def test_a_damaged_head_of_its_own_does_not_stop_a_model(tmp_path):
    model = shutil.copytree(write_pair("mtp", tmp_path)[0], tmp_path / "damaged")
    tensors = load_file(model / "model.safetensors")
    save_file(tensors | {"mtp.fc.weight": tensors["mtp.fc.weight"][:16]}, model / "model.safetensors")

    assert "retrieval" in load(open_checkpoint(model), None, range(2), 64).drafter.description


@pytest.mark.long
@pytest.mark.untimed
def test_large_matrices_of_floats_are_run_in_eight_bits_and_draft_the_same(tmp_path):
    model = open_checkpoint(
        write_random_checkpoint(tmp_path / "model", layers=1, width=1024, vocabulary=2048)
    )
    draft, text = open_draft_model(shutil.copytree(model.path, tmp_path / "copy"), model), list(range(1, 30))

    drafter = TrainedDrafter(draft, model, 256)

    assert draft.checkpoint.tensors["blk.0.ffn_up.weight"].packed_kind == "INT8"
    texts = [text[:length] for length in range(10, 30)]
    assert sum(chain(drafter, each, 1) == decode(whole_model(model), each, GREEDY, 1) for each in texts) >= 17


@pytest.mark.long
@pytest.mark.untimed
def test_a_cheap_drafter_that_needs_no_states_sends_several_levels_in_a_step(tmp_path):
    model = open_checkpoint(write_random_checkpoint(tmp_path / "model"))
    serving = ServingOptions(draft_model=shutil.copytree(model.path, tmp_path / "copy"))

    def streaming_s(levels_ahead: int) -> float:
        def reload(layers, _):
            loaded = load(model, None, layers, 2048, serving)
            if drafter := loaded.drafter:
                drafter.draft_share, drafter.levels_ahead = 0.1, levels_ahead
            return loaded

        sim = Simulation(checkpoint=model, after_loading=reload)
        stream = sim.submit_job(Job("", (1, 2, 3), 400, Sampling(0)))
        sim.finish()
        assert stream.tokens == sim.unsplit(stream.job)
        return stream.arrivals_s[-1] - stream.arrivals_s[0]

    assert streaming_s(levels_ahead=16) < 0.9 * streaming_s(levels_ahead=0)


def test_a_head_may_be_named_by_its_hub_id(tmp_path, monkeypatch):
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    (model, head), repository, commit = write_pair("eagle3", tmp_path), tmp_path / "models--a--head", "c" * 40
    shutil.copytree(head, repository / "snapshots" / commit)
    (repository / "refs").mkdir()
    (repository / "refs/main").write_text(commit)

    with open_terminal() as terminal:
        path = find_draft_model(Path("a/head"), terminal)

    assert "EAGLE-3" in open_draft_model(path, open_checkpoint(model)).describe()
