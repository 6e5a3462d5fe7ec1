"""The drafter that serves: it is the one that was trained, keeps to its limit, and is calibrated."""

import subprocess
import sys
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch
from numba import njit
from safetensors.numpy import load_file

from relay.backend.feedback import decode_feedback, decode_taps, encode_feedback, encode_taps
from relay.backend.interface import Draw, Ints, Rows, Sampling
from relay.backend.kernels.thread_pool import set_threads, threads
from relay.backend.layers import LayerRange
from relay.backend.reference import decode, whole_model
from relay.backend.shortlist import Shortlist
from relay.backend.tensors import output_gains, read_floats
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import (
    WEIGHT_LIMIT,
    DrafterFile,
    default_path,
    read_drafter,
)
from relay.speculation.drafters.distilled.training.examples import plain_example
from relay.speculation.drafters.distilled.training.network import TorchDrafter, normed
from relay.speculation.drafters.distilled.training.samples import ROWS, Kind, Sample, States
from relay.speculation.interface import CANDIDATES, Candidates, Feedback, Hints
from relay.speculation.prompt_lookup.ngram import hints_along
from relay.speculation.tree import acceptance
from relay.speculation.tree.acceptance import MatchTable
from tests.speculation.drafters import random_drafter
from tools.random_model import write_random_checkpoint

TOY = open_checkpoint()
PROMPTS = [
    "import os\n\n\ndef walk(top, onerror=None):\n",
    "class Matrix:\n    def __init__(self, rows, columns):\n",
    'def parse(text):\n    """Split a header into its name and its value."""\n',
    "from collections import deque\n\n\ndef shortest_path(graph, source, target):\n",
]
SHIPPED = read_drafter(TOY)
assert SHIPPED is not None


class Bench:
    """A drafter, and a text that the model wrote, with its rows run through the first stage and noted."""

    def __init__(
        self, prompt: list[int], sampling: Sampling, model: Checkpoint = TOY, file: DrafterFile = SHIPPED
    ) -> None:
        whole, first_layers = whole_model(model), range(file.label.shape.first_layers)
        self.tokens = np.array(prompt + decode(whole, prompt, sampling, ROWS), np.int32)
        self.all = np.arange(len(self.tokens), dtype=np.int32)
        self.sequence, _ = whole.open(1024, [])
        self.final = whole.run(self.rows(self.all), whole.embed(self.tokens))
        self.layers = LayerRange(model, first_layers, 1024, for_drafter=True, poison=True)
        self.sequence, _ = self.layers.open(1024, [])
        self.file, self.drafter, self.sampling = file, DistilledDrafter(file, self.layers), sampling
        self.hints = hints_along(self.tokens)
        self.states = self.note(self.rows(self.all), self.tokens)

    def rows(self, slots: Ints) -> Rows:
        return Rows(np.full_like(slots, self.sequence), slots, np.ones_like(slots))

    def note(self, rows: Rows, tokens: Ints) -> np.ndarray:
        states = self.layers.run(rows, self.layers.embed(tokens))
        self.drafter.note(rows, tokens, states)
        return states

    def absorb(self, slots: Ints) -> None:
        states = decode_taps(encode_taps(self.final[slots]), 1, self.final.shape[1])
        self.drafter.absorb(Feedback(self.rows(slots).sequences, slots, states))

    def draws(self, positions: Ints) -> list[Draw]:
        return [Draw(self.sampling, int(position) + 1) for position in positions]

    def draft(self, positions: Ints, rows: Rows | None = None) -> Candidates:
        hints = Hints(*(part[positions] for part in self.hints))
        rows = rows or self.rows(positions)
        return self.drafter.draft(
            rows, self.tokens[positions], self.states[positions], hints, self.draws(positions)
        )

    def expect(self, positions: Ints) -> tuple[np.ndarray, np.ndarray]:
        hints = Hints(*(part[positions] for part in self.hints))
        return self.drafter.predict(
            self.rows(positions), self.tokens[positions], self.states[positions], hints
        )

    def in_runs(self, run: int, ask: Callable[[Ints], tuple]) -> list[np.ndarray]:
        """Ask about each of the last `ROWS` rows, with the feedback catching up before each run."""
        parts, fed = [], 0
        for positions in self.all[-ROWS:].reshape(-1, run):
            self.absorb(self.all[fed : (fed := positions[0])])
            parts.append(ask(positions)[:2])
        return list(map(np.concatenate, zip(*parts, strict=True)))


@pytest.fixture
def bench() -> Bench:
    sampling = Sampling(seed=5, temperature=0.9, top_p=0.95)
    return Bench(encode("".join(PROMPTS * 2))[:128], sampling)


def encode(text: str) -> list[int]:
    return TOY.tokenizer().encode(text).ids


@torch.no_grad()
def trained(bench: Bench, run: int, skipped: slice) -> tuple[np.ndarray, Candidates]:
    """The states that the twin in PyTorch expects, and its choices."""
    file, model, states = bench.file, bench.layers.checkpoint, States.of(bench.states)
    sample = Sample(bench.tokens, states, states, 1, np.ones(ROWS, np.uint8), Kind.CHATS)
    example = plain_example(sample, torch.arange(ROWS) % run)._replace(
        first=normed(torch.tensor(bench.states)),
        final=torch.tensor(decode_feedback(encode_feedback(bench.final[-ROWS:]), model.config.width)),
    )
    example.noted[skipped] = False
    weights = {name: torch.tensor(tensor) for name, tensor in file.tensors.items()}
    matrix = torch.tensor(read_floats(model, model.config.output_name))
    network = TorchDrafter(model.config, file.label.shape, file.tokens, weights, matrix)
    expected, boosts = (part.numpy() for part in network(example))
    shortlist, choices = Shortlist.of(model, model.config.vocabulary, file.tokens), []
    for at in np.arange(ROWS).reshape(-1, run):
        hinted, draws = example.hinted.numpy()[at], bench.draws(bench.all[-ROWS:][at])
        shortlist.admit(hinted[example.match.numpy()[at] > 0])
        choices.append(
            shortlist.top_k(expected[at] * output_gains(model), hinted, boosts[at], draws, CANDIDATES)
        )
    return expected, Candidates(*map(np.concatenate, zip(*choices, strict=True)))


def assert_served_as_trained(bench: Bench, agreement: float = 0.99, probability_error: float = 0.001) -> None:
    """Serving drops negligible weights and rounds differently, which may swap two close drafts."""
    expected, choices = trained(bench, 8, skipped=slice(5, 20))
    bench.drafter.skip(bench.rows(bench.all[5:20]))
    bench.note(bench.rows(bench.all[20:]), bench.tokens[20:])
    assert np.abs(bench.in_runs(8, bench.expect)[0] - expected).mean() < 0.003 * np.abs(expected).mean()

    bench.note(bench.rows(bench.all[20:]), bench.tokens[20:])
    tokens, probabilities = bench.in_runs(8, bench.draft)
    assert (tokens[:, 0] == choices.tokens[:, 0]).mean() > agreement
    assert np.abs(probabilities - choices.probabilities).max(axis=1).mean() < probability_error


def test_the_served_drafter_drafts_what_the_trained_one_does(bench: Bench) -> None:
    # The toy's readout rounds its input to eight bits, which makes much of the least difference.
    assert_served_as_trained(bench, agreement=0.98, probability_error=0.006)


@pytest.mark.parametrize("width", [48, 192, 288])
@pytest.mark.long
@pytest.mark.untimed
def test_served_drafters_of_other_shapes_draft_what_the_trained_ones_do(tmp_path: Path, width: int) -> None:
    model = open_checkpoint(write_random_checkpoint(tmp_path, width=width, context=1024))
    assert_served_as_trained(Bench(list(range(64)), Sampling(seed=1), model, random_drafter(model, 50)))


def test_a_token_outside_the_readout_is_drafted_when_it_is_hinted(bench: Bench) -> None:
    trimmed, hinted = replace(SHIPPED, tokens=SHIPPED.tokens[:100]), bench.hints[0][-ROWS:]
    whole, bench.drafter = bench.in_runs(8, bench.draft)[0][:, 0], DistilledDrafter(trimmed, bench.layers)
    bench.note(bench.rows(bench.all), bench.tokens)
    drafts = bench.in_runs(8, bench.draft)[0][:, 0]

    copied = (whole == hinted) & ~np.isin(hinted, trimmed.tokens)
    assert copied.sum() > 20 and (drafts == hinted)[copied].mean() > 0.8
    assert np.isin(drafts, [*trimmed.tokens, *hinted]).all()


def test_a_draft_on_a_branch_sees_only_its_own_path(bench: Bench) -> None:
    bench.draft(bench.all[:100])
    bench.absorb(bench.all[:100])
    path = bench.all[100:103]
    straight = bench.draft(path)
    bench.layers.rewind(bench.sequence, 100, [])

    bench.note(bench.rows(bench.all[100:102]), bench.tokens[:2])
    branch = bench.rows(np.array([102, 120, 121], np.int32))._replace(
        parent_offsets=np.array([3, 18, 1], np.int32)
    )
    bench.note(branch, bench.tokens[path])

    branched = bench.draft(path, branch)
    assert branched.tokens.tolist() == straight.tokens.tolist()
    np.testing.assert_allclose(branched.probabilities, straight.probabilities, atol=1e-3)


def test_feedback_counts_once_however_often_it_arrives(bench: Bench) -> None:
    never = bench.draft(bench.all)
    bench.absorb(bench.all[:200])
    once = bench.draft(bench.all[200:])
    bench.absorb(bench.all[:200])

    assert not np.array_equal(once.probabilities, never.probabilities[200:])
    assert np.array_equal(once.probabilities, bench.draft(bench.all[200:]).probabilities)


def test_a_drafter_learns_from_its_own_errors(bench: Bench) -> None:
    bench.draft(bench.all[:300])
    bench.absorb(bench.all[:300])
    wiser = bench.draft(bench.all[300:-1])
    bench.layers.rewind(bench.sequence, 0, [])
    bench.note(bench.rows(bench.all), bench.tokens)
    bench.absorb(bench.all[:300])
    naive = bench.draft(bench.all[300:-1])

    def probability_given_to_the_truth(choices: Candidates) -> float:
        return float((choices.probabilities * (choices.tokens == bench.tokens[301:, None])).sum())

    assert probability_given_to_the_truth(wiser) > probability_given_to_the_truth(naive)


def test_broken_states_still_give_tokens_and_probabilities(bench: Bench) -> None:
    bench.states[:] = np.nan
    tokens, probabilities = bench.draft(bench.all[:4])[:2]
    assert ((tokens >= 0) & (tokens < TOY.config.vocabulary)).all()
    assert ((probabilities >= 0) & (probabilities <= 1)).all()


@njit
def as_the_ring_calibrates(
    stats: acceptance.AcceptanceStats, claims: np.ndarray, right: np.ndarray
) -> np.ndarray:
    """Each row's, from the outcomes of the rows before it."""
    out = np.empty_like(claims)
    for row in range(len(claims)):
        out[row, 0] = acceptance.calibrated(stats, acceptance.FIRST, 1, claims[row, 0])
        shares = np.minimum(claims[row] / max(1 - claims[row, 0], 0.004), 0.99)
        for rank in range(1, CANDIDATES):
            out[row, rank] = (1 - out[row, 0]) * acceptance.calibrated(
                stats, acceptance.SECOND, 1, shares[rank]
            )
        acceptance.observe(stats, acceptance.FIRST, 1, claims[row, 0], right[row, 0])
        if not right[row, 0]:
            acceptance.observe(stats, acceptance.SECOND, 1, shares[1], right[row, 1])
    return out


@pytest.mark.long
@pytest.mark.parametrize(
    ("sampling", "least_hit_rate"),
    [
        (Sampling(seed=1, temperature=0), 0.85),
        (Sampling(seed=2, temperature=1, top_p=0.95), 0.65),
        (Sampling(seed=3, temperature=1, top_k=5), 0.65),
        (Sampling(seed=4, temperature=2), 0.65),
    ],
)
def test_drafts_are_right_as_often_as_their_probabilities_say(
    sampling: Sampling, least_hit_rate: float
) -> None:
    stated, probabilities, right, table = [], [], [], MatchTable()
    for bench in (Bench(encode(prompt), sampling) for prompt in PROMPTS):
        tokens, claims = (part[:-1] for part in bench.in_runs(4, bench.draft))
        stated.append(claims)
        right.append(tokens == bench.tokens[1 - ROWS :, None])
        probabilities.append(as_the_ring_calibrates(table.for_request(sampling), claims, right[-1]))
    stated, probabilities, right = map(np.concatenate, (stated, probabilities, right))

    # The readout's own claims have only a small bias, and tell the sure rows from the unsure.
    np.testing.assert_allclose(stated.mean(axis=0), right.mean(axis=0), atol=0.08)
    unsure, sure = (right[half, 0].mean() for half in np.array_split(stated[:, 0].argsort(), 2))
    assert 1 - sure < (1 - unsure) / 3
    assert right[:, 0].mean() > least_hit_rate
    np.testing.assert_allclose(probabilities.mean(axis=0), right.mean(axis=0), atol=0.04)
    for half in np.array_split(probabilities[:, 0].argsort(), 2):
        assert probabilities[half, 0].mean() == pytest.approx(right[half, 0].mean(), abs=0.06)


def test_the_shipped_drafter_keeps_to_the_weight_limit_and_owns_up_to_what_it_runs(bench: Bench) -> None:
    stored = load_file(default_path(TOY))
    held = sum(x.size for x in stored.values() if x.dtype == np.float16)
    not_looked_up = sum(x.size - x.shape[1] for name, x in stored.items() if name.startswith("table."))
    charged = (bench.drafter.note_share + bench.drafter.draft_share) * TOY.config.layer_weights

    assert WEIGHT_LIMIT == 0.15
    assert held + len(SHIPPED.tokens) <= WEIGHT_LIMIT * TOY.config.weights
    assert held - not_looked_up <= round(charged) <= held - not_looked_up + 2 * TOY.config.width


def test_a_row_gets_the_same_drafts_in_any_batch_and_on_any_thread(bench: Bench) -> None:
    alone = np.concatenate([bench.draft(bench.all[at : at + 1]).probabilities for at in range(200, 270)])
    before = threads()
    set_threads(3)
    try:
        assert np.array_equal(bench.draft(bench.all[200:270]).probabilities, alone)
    finally:
        set_threads(before)


def test_drafts_heed_a_bias_and_a_grammar(bench: Bench) -> None:
    allowed, at = np.arange(TOY.config.vocabulary) % 500 == 7, bench.all[200:240]
    draws = bench.draws(at)
    draws[3] = msgspec.structs.replace(draws[3], allowed=np.packbits(allowed, bitorder="little").tobytes())
    draws[35] = Draw(Sampling(seed=1, logit_bias=((4000, 100.0),)), 236)
    hints = Hints(*(part[at] for part in bench.hints))

    drafts = bench.drafter.draft(bench.rows(at), bench.tokens[at], bench.states[at], hints, draws).tokens

    assert allowed[drafts[3, 0]] and drafts[35, 0] == 4000
    assert np.flatnonzero(drafts[:, 0] != bench.draft(at).tokens[:, 0]).tolist() == [3, 35]


def test_a_drafter_is_optional_but_must_fit_the_model(tmp_path: Path) -> None:
    other = open_checkpoint(write_random_checkpoint(tmp_path))
    assert read_drafter(other) is None
    with pytest.raises(CheckpointError, match="fitted to other weights"):
        read_drafter(other, default_path(TOY))
    with pytest.raises(CheckpointError, match="cannot read the drafter"):
        read_drafter(other, tmp_path / "model.safetensors")


@pytest.mark.parametrize(
    "damage",
    [
        {"tokens": SHIPPED.tokens + 1},
        {"tokens": SHIPPED.tokens // 2},
        {"tensors": SHIPPED.tensors | {"note": SHIPPED.tensors["note"][:8]}},
        {"tensors": SHIPPED.tensors | {"block0.gate": SHIPPED.tensors["block0.gate"][:1]}},
        {"tensors": SHIPPED.tensors | {"boost": SHIPPED.tensors["boost"] * np.nan}},
    ],
)
def test_a_file_that_would_lead_the_kernels_astray_is_refused(tmp_path: Path, damage: dict) -> None:
    replace(SHIPPED, **damage).save(tmp_path / "drafter")
    with pytest.raises(CheckpointError, match="damaged"):
        read_drafter(TOY, tmp_path / "drafter")


def test_serving_does_not_import_torch() -> None:
    check = "import sys, relay.speculation.drafters.distilled; sys.exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", check], check=True, cwd=TOY.path.parents[2])
