"""Distilling: its hand-written gradient is the loss's, and the command makes heads that serve."""

from pathlib import Path

import numpy as np
import pytest
import torch
from typer.testing import CliRunner

from relay.cli import app
from relay.errors import UserError
from relay.guess.distill.corpus import REQUEST, Prompts, read_corpus
from relay.guess.distill.recipe import choose_shape
from relay.guess.distill.teacher import CROSS_ENTROPY, LESSON_VOCABULARY, VARIATION, replace_by_gradient
from relay.guess.heads import load_heads
from relay.guess.shape import WEIGHT_LIMIT
from relay.model.checkpoint import open_checkpoint, write_random_checkpoint
from relay.model.layers import LayerRange

CORPUS = "the quick brown fox jumps over the lazy dog\n" * 100


def test_the_gradient_is_that_of_the_loss() -> None:
    logits, wanted = torch.randn(2, 5, 100, generator=torch.Generator().manual_seed(0)) * 2
    traced = logits.clone().requires_grad_()
    overlaps = torch.minimum(traced.softmax(1), wanted.softmax(1)).sum(1)
    cross_entropy = -(wanted.softmax(1) * traced.log_softmax(1)).sum()
    (VARIATION * (1 - overlaps).sum() + CROSS_ENTROPY * cross_entropy).backward()

    torch.testing.assert_close(replace_by_gradient(logits, wanted), overlaps.detach())
    torch.testing.assert_close(logits, traced.grad)


def test_a_chat_model_is_prompted_both_in_its_template_and_bare() -> None:
    tokenizer, rng = open_checkpoint().tokenizer(), np.random.default_rng(0)
    prompts = Prompts(CORPUS, tokenizer, f"<user>{REQUEST}<model>")
    texts = [tokenizer.decode(prompts.draw(rng, 30)) for _ in range(20)]
    assert {text.startswith("<user>") and text.endswith("<model>") for text in texts if "fox" in text} == {
        True,
        False,
    }


def test_a_corpus_without_text_is_refused(tmp_path: Path) -> None:
    (tmp_path / "binary").write_bytes(bytes(1000))
    with pytest.raises(UserError, match="no text file"):
        read_corpus([tmp_path])


def test_the_shipped_heads_are_not_overwritten_by_default() -> None:
    with pytest.raises(UserError, match="--out"):
        CliRunner().invoke(app, ["distill"], catch_exceptions=False)


def test_a_model_too_small_for_heads_is_refused(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="too small"):
        choose_shape(open_checkpoint(write_random_checkpoint(tmp_path)).config, early_layers=1)


def test_the_shipped_heads_have_the_shape_that_the_recipe_gives() -> None:
    toy = open_checkpoint()
    assert load_heads(toy).shape == choose_shape(toy.config, early_layers=2)


def test_distill_leaves_trained_heads_where_a_worker_finds_them(tmp_path: Path) -> None:
    folder = write_random_checkpoint(
        tmp_path / "model", layers=7, vocabulary=LESSON_VOCABULARY + 4, context=1024
    )
    (tmp_path / "corpus.txt").write_text(CORPUS)
    options = {
        "model": folder,
        "corpus": tmp_path / "corpus.txt",
        "minutes": 0.01,
        "stages": 3,
        "processes": 1,
    }

    result = CliRunner().invoke(app, ["distill", *(f"--{name}={value}" for name, value in options.items())])

    assert result.exit_code == 0, result.exception
    checkpoint = open_checkpoint(folder)
    heads = load_heads(checkpoint)
    assert heads.early_layers == 3
    assert heads.weights <= WEIGHT_LIMIT * checkpoint.config.weights
    assert all(np.isfinite(tensor).all() for tensor in heads.tensors.values())
    assert heads.tensors["early.mlps.0.down.weight"].any(), "it starts at zero"
    heads.early(LayerRange(checkpoint, range(3), 64, extra_planes=heads.planes))
