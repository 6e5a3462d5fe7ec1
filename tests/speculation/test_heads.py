"""The heads that serve: they are those that were trained, keep to their limit, and give true chances."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch

from relay.backend import tensors
from relay.backend.interface import Draw, Ints, Rows, Sampling
from relay.backend.layers import LayerRange
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint, write_random_checkpoint
from relay.speculation.chooser import consider
from relay.speculation.distill.lessons import ROWS, Lesson, plain_lesson
from relay.speculation.distill.network import Network
from relay.speculation.distill.parts import Chooser, normed
from relay.speculation.distill.samples import Sample, Writer
from relay.speculation.heads import Heads, default_path, load_heads
from relay.speculation.interface import CHOICES, Choices, Hints
from relay.speculation.ngram import hints_along
from relay.speculation.shape import WEIGHT_LIMIT, Shape

TOY = open_checkpoint()
PROMPTS = [
    "import os\n\n\ndef walk(top, onerror=None):\n",
    "class Matrix:\n    def __init__(self, rows, columns):\n",
    'def parse(text):\n    """Split a header into its name and its value."""\n',
    "from collections import deque\n\n\ndef shortest_path(graph, source, target):\n",
]
HEADS = load_heads(TOY)
assert HEADS is not None


def write(sampling: Sampling, prompts: list[str]) -> list[Sample]:
    encoded = [TOY.tokenizer().encode(prompt).ids for prompt in prompts]
    return Writer(TOY, HEADS.early_layers).write(encoded, [sampling] * len(prompts))


class Bench:
    """Both heads, and one sample's rows run through the first stage."""

    def __init__(
        self, sample: Sample, sampling: Sampling, model: Checkpoint = TOY, heads: Heads = HEADS
    ) -> None:
        self.layers = LayerRange(
            model, range(heads.early_layers), 1024, extra_planes=heads.planes, poison=True
        )
        self.heads, self.early, self.late = heads, heads.early(self.layers), heads.late(self.layers)
        self.sequence, _ = self.layers.open(1024, [])
        self.tokens, self.final, self.sampling = sample.tokens, sample.final.astype(np.float32), sampling
        self.hints = hints_along(sample.tokens)
        self.all = np.arange(len(sample.tokens), dtype=np.int32)
        self.states = self.note(self.rows(self.all), self.tokens)

    def rows(self, slots: Ints) -> Rows:
        return Rows(np.full_like(slots, self.sequence), slots, np.ones_like(slots))

    def note(self, rows: Rows, tokens: Ints) -> np.ndarray:
        states = self.layers.run(rows, self.layers.embed(tokens))
        self.early.note(rows, tokens, states)
        return states

    def absorb(self, slots: Ints) -> None:
        self.early.absorb(self.rows(slots).sequences, slots, self.late.feedback(self.final[slots]))

    def draws(self, positions: Ints) -> list[Draw]:
        return [Draw(self.sampling, int(position) + 1) for position in positions]

    def draft(self, positions: Ints, rows: Rows | None = None) -> Choices:
        hints = Hints(*(part[positions] for part in self.hints))
        rows = rows or self.rows(positions)
        return self.early.draft(
            rows, self.tokens[positions], self.states[positions], hints, self.draws(positions)
        )

    def draft_in_runs(self, run: int) -> Choices:
        """After each of the last `ROWS` rows, with the feedback catching up before each run."""
        parts, fed = [], 0
        for positions in self.all[-ROWS:].reshape(-1, run):
            self.absorb(self.all[fed : (fed := positions[0])])
            parts.append(self.draft(positions))
        return Choices(*map(np.concatenate, zip(*(part[:2] for part in parts), strict=True)))


@pytest.fixture
def bench() -> Bench:
    sampling = Sampling(seed=5, temperature=0.9, top_p=0.95)
    return Bench(write(sampling, ["".join(PROMPTS)])[0], sampling)


@torch.no_grad()
def trained_choices(lesson: Lesson, bench: Bench) -> tuple[Choices, Choices]:
    heads, model = bench.heads, bench.layers.checkpoint
    network = Network(model.config, heads.shape)
    network.load_state_dict({name: torch.tensor(tensor) for name, tensor in heads.tensors.items()})
    early, boosts, late = network(lesson, normed(torch.tensor(tensors.embedding(model))), torch.arange(ROWS))

    def choose(chooser: Chooser, features: torch.Tensor, boosts: torch.Tensor) -> Choices:
        x, draws = (features * chooser.gain).numpy(), bench.draws(bench.all[-ROWS:])
        tokens, evidence = consider(bench.layers.sampler, x, lesson.hinted.numpy(), boosts.numpy(), draws)
        chances, places = chooser(features, torch.tensor(evidence)).softmax(1)[:, :-1].topk(CHOICES)
        return Choices(np.take_along_axis(tokens, places.numpy(), 1), chances.numpy())

    return choose(network.early.chooser, early, boosts), choose(network.late.chooser, late, boosts * 0)


def assert_alike(served: Choices, trained: Choices) -> None:
    """Serving drops negligible weights and rounds differently, which may swap two close drafts."""
    assert (served.tokens[:, 0] == trained.tokens[:, 0]).mean() > 0.99
    assert np.abs(served.chances - trained.chances).max(axis=1).mean() < 0.001


def assert_served_as_trained(bench: Bench) -> None:
    sample = Sample(bench.tokens, normed(torch.tensor(bench.states)).numpy(), bench.final, np.float32(1))
    lesson = plain_lesson(sample, torch.arange(ROWS) % 8)
    lesson.noted[5:20] = False
    bench.early.skip(bench.rows(bench.all[5:20]))
    early, late = trained_choices(lesson, bench)

    assert_alike(bench.draft_in_runs(8), early)
    positions = bench.all[-ROWS:]
    assert_alike(
        bench.late.draft(bench.final[positions - 1], bench.tokens[positions], bench.draws(positions)), late
    )


def test_the_served_heads_draft_what_the_trained_ones_do(bench: Bench) -> None:
    assert_served_as_trained(bench)


@pytest.mark.parametrize(("width", "hindsight"), [(32, True), (192, True), (64, False)])
def test_so_do_heads_of_other_shapes(tmp_path: Path, width: int, hindsight: bool) -> None:
    model, sampling = open_checkpoint(write_random_checkpoint(tmp_path, width=width)), Sampling(seed=1)
    shape = Shape(
        early_layers=1, early_mlps=(16, 48), joined_heads=1, table_width=3, late_mlp=16, hindsight=hindsight
    )
    rng, blank = np.random.default_rng(0), Network(model.config, shape).state_dict()
    tensors = {
        name: rng.standard_normal(x.shape, np.float32) / x.shape[-1] ** 0.5 for name, x in blank.items()
    }
    (sample,) = Writer(model, shape.early_layers).write([list(range(40))], [sampling])

    assert_served_as_trained(Bench(sample, sampling, model, Heads(shape, tensors)))


def test_a_draft_on_a_branch_sees_only_its_own_path(bench: Bench) -> None:
    bench.draft(bench.all[:100])
    bench.absorb(bench.all[:100])
    path = bench.all[100:103]
    straight = bench.draft(path)
    bench.layers.rewind(bench.sequence, 100, [])

    bench.note(bench.rows(bench.all[100:102]), bench.tokens[:2])
    branch = bench.rows(np.array([102, 120, 121], np.int32))._replace(backs=np.array([3, 18, 1], np.int32))
    bench.note(branch, bench.tokens[path])

    branched = bench.draft(path, branch)
    assert branched.tokens.tolist() == straight.tokens.tolist()
    np.testing.assert_allclose(branched.chances, straight.chances, atol=1e-3)


def test_feedback_counts_once_however_often_it_arrives(bench: Bench) -> None:
    never = bench.draft(bench.all)
    bench.absorb(bench.all[:200])
    once = bench.draft(bench.all[200:])
    bench.absorb(bench.all[:200])

    assert not np.array_equal(once.chances, never.chances[200:])
    assert np.array_equal(once.chances, bench.draft(bench.all[200:]).chances)


def test_a_head_learns_from_its_own_errors(bench: Bench) -> None:
    bench.draft(bench.all[:300])
    bench.absorb(bench.all[:300])
    wiser = bench.draft(bench.all[300:-1])
    bench.layers.rewind(bench.sequence, 0, [])
    bench.note(bench.rows(bench.all), bench.tokens)
    bench.absorb(bench.all[:300])
    naive = bench.draft(bench.all[300:-1])

    def chance_given_to_the_truth(choices: Choices) -> float:
        return float((choices.chances * (choices.tokens == bench.tokens[301:, None])).sum())

    assert chance_given_to_the_truth(wiser) > chance_given_to_the_truth(naive)


def test_feedback_of_the_wrong_size_is_refused(bench: Bench) -> None:
    with pytest.raises(ValueError, match="not the feedback of 2 rows"):
        bench.early.absorb(bench.all[:2] * 0, bench.all[:2], bench.late.feedback(bench.final[:3]))


def test_broken_states_still_give_tokens_and_chances(bench: Bench) -> None:
    bench.states[:] = np.nan
    tokens, chances, _ = bench.draft(bench.all[:4])
    assert ((tokens >= 0) & (tokens < TOY.config.vocabulary)).all()
    assert ((chances >= 0) & (chances <= 1)).all()


@pytest.mark.parametrize(
    ("sampling", "least_hit_rate"),
    [
        (Sampling(seed=1, temperature=0), 0.85),
        (Sampling(seed=2, temperature=1, top_p=0.95), 0.65),
        (Sampling(seed=3, temperature=1, top_k=5), 0.65),
        (Sampling(seed=4, temperature=2), 0.65),
    ],
)
def test_drafts_are_right_as_often_as_their_chances_say(sampling: Sampling, least_hit_rate: float) -> None:
    chances, right = [], []
    for sample in write(sampling, PROMPTS):
        choices = Bench(sample, sampling).draft_in_runs(4)
        chances.append(choices.chances[:-1])
        right.append(choices.tokens[:-1] == sample.tokens[1 - ROWS :, None])
    chances, right = np.concatenate(chances), np.concatenate(right)

    assert right[:, 0].mean() > least_hit_rate
    np.testing.assert_allclose(chances.mean(axis=0), right.mean(axis=0), atol=0.04)
    for half in np.array_split(chances[:, 0].argsort(), 2):
        assert chances[half, 0].mean() == pytest.approx(right[half, 0].mean(), abs=0.06)


def test_the_shipped_heads_keep_to_the_weight_limit_and_own_up_to_what_they_run(bench: Bench) -> None:
    shares = (
        bench.early.note_share + bench.early.draft_share + bench.late.feedback_share + bench.late.draft_share
    )
    tables = sum(tensor.size for name, tensor in HEADS.tensors.items() if ".tables." in name)

    assert WEIGHT_LIMIT == 0.15
    assert HEADS.weights <= WEIGHT_LIMIT * TOY.config.weights
    assert shares * TOY.config.layer_weights == pytest.approx(HEADS.weights - tables)


def test_heads_are_optional_but_must_fit_the_model(tmp_path: Path) -> None:
    other = open_checkpoint(write_random_checkpoint(tmp_path))
    assert load_heads(other) is None
    with pytest.raises(CheckpointError, match="fitted to other weights"):
        load_heads(other, default_path(TOY))
    with pytest.raises(CheckpointError, match="cannot read the drafters"):
        load_heads(other, tmp_path / "model.safetensors")


def test_serving_does_not_import_torch() -> None:
    check = "import sys, relay.speculation.heads; sys.exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", check], check=True, cwd=TOY.path.parents[2])
