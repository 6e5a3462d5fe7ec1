"""Distilling: its hand-written gradient is the loss's, and the command makes a drafter that serves."""

import json
import os
import signal
import subprocess
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import psutil
import pytest
import torch
from msgspec.structs import replace
from safetensors.numpy import load_file
from typer.testing import CliRunner

from relay.backend.layers import LayerRange
from relay.cli import build_app
from relay.cli import distill as command
from relay.errors import UserError
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.distilled.drafter import DistilledDrafter
from relay.speculation.drafters.distilled.file import WEIGHT_LIMIT, default_path, read_drafter
from relay.speculation.drafters.distilled.training.agreement import (
    AGREEMENT,
    CROSS_ENTROPY,
    replace_by_gradient,
)
from relay.speculation.drafters.distilled.training.corpus import read_corpus
from relay.speculation.drafters.distilled.training.muon import Muon
from relay.speculation.drafters.distilled.training.recipe import choose_shape
from relay.speculation.drafters.distilled.training.samples import studied_and_held_out
from relay.system.processes import RELAY, ProcessGroup, wait_until
from tools.random_model import write_random_checkpoint

CORPUS = "the quick brown fox jumps over the lazy dog\n" * 100


def like_logits() -> tuple[torch.Tensor, torch.Tensor]:
    wanted, errors = torch.randn(2, 5, 100, generator=torch.Generator().manual_seed(0))
    return 2 * wanted + errors, 2 * wanted


def test_the_agreement_is_how_often_the_same_noise_draws_the_same_token() -> None:
    logits, wanted = like_logits()
    noise = np.random.default_rng(0).gumbel(size=(20_000, 1, 100))
    same = (logits.numpy() + noise).argmax(2) == (wanted.numpy() + noise).argmax(2)

    agreements = replace_by_gradient(logits.softmax(1).numpy(), wanted.softmax(1).numpy())

    np.testing.assert_allclose(agreements, same.mean(0), atol=0.012)


def test_the_gradient_is_that_of_the_loss() -> None:
    logits, wanted = like_logits()
    q, p = logits.requires_grad_().softmax(1), wanted.softmax(1)
    agreement = (p / torch.maximum(p[:, None], q[:, None] * (p / q)[..., None]).sum(2)).sum()
    (-AGREEMENT * agreement - CROSS_ENTROPY * (p * q.log()).sum()).backward()

    gradient = q.detach().clone()
    replace_by_gradient(gradient.numpy(), p.numpy())

    assert (gradient - logits.grad).norm() < 0.05 * logits.grad.norm(), "tokens in one bin share a slope"
    # The cross-entropy's part is about as small as that error, so it is looked for by itself.
    part = CROSS_ENTROPY * (q.detach() - p)
    assert abs(((gradient - logits.grad) * part).sum() / part.square().sum()) < 0.5


@pytest.mark.parametrize("shape", [(48, 32), (32, 48)])
def test_our_muon_takes_the_steps_that_pytorchs_does(shape: tuple[int, int]) -> None:
    start, *gradients = torch.randn(4, *shape, generator=torch.Generator().manual_seed(0))
    ours, theirs = start.clone(), start.clone()
    our_muon = Muon([ours], weight_decay=0.1, momentum=0.9)
    their_muon = torch.optim.Muon([theirs], 0.1, 0.1, 0.9, adjust_lr_fn="match_rms_adamw")

    for gradient in gradients:
        ours.grad, theirs.grad = gradient.clone(), gradient.clone()
        our_muon.step(0.1)
        their_muon.step()

    assert (ours - theirs).norm() < 0.05 * (theirs - start).norm()


def test_a_corpus_without_text_is_refused(tmp_path: Path) -> None:
    (tmp_path / "binary").write_bytes(bytes(1000))
    with pytest.raises(UserError, match="no text file"):
        read_corpus([tmp_path])


def test_the_shipped_drafter_is_not_overwritten_by_default() -> None:
    with pytest.raises(UserError, match="--out"):
        CliRunner().invoke(build_app(), ["distill"], catch_exceptions=False)


def test_a_model_too_small_for_a_drafter_is_refused(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="too small"):
        choose_shape(open_checkpoint(write_random_checkpoint(tmp_path)).config, first_layers=1)


def test_only_a_long_run_trains_a_second_block() -> None:
    config = replace(open_checkpoint().config, layers=200)

    assert [len(choose_shape(config, 2, core_seconds).mlps) for core_seconds in (60, 6000)] == [1, 2]


def test_the_shipped_drafter_has_the_shape_that_the_recipe_gives() -> None:
    toy = open_checkpoint()
    assert read_drafter(toy).label.shape == choose_shape(toy.config, first_layers=2)


@pytest.mark.long
def test_distill_leaves_a_trained_drafter_where_a_worker_finds_it(tmp_path: Path) -> None:
    folder = write_random_checkpoint(tmp_path / "model", layers=20, width=128, vocabulary=4100, context=1024)
    (tmp_path / "corpus.txt").write_text(CORPUS)
    options = {
        "model": folder,
        "corpus": tmp_path / "corpus.txt",
        "minutes": 0.01,
        "stages": 3,
        "cores": 1,
    }

    result = CliRunner().invoke(
        build_app(), ["distill", *(f"--{name}={value}" for name, value in options.items())]
    )

    assert result.exit_code == 0, result.exception
    checkpoint = open_checkpoint(folder)
    file = read_drafter(checkpoint)
    assert file.label.shape.first_layers == 7
    stored_weights = (
        sum(x.nbytes for x in load_file(default_path(checkpoint)).values() if x.itemsize <= 2) / 2
    )
    assert stored_weights <= WEIGHT_LIMIT * checkpoint.config.weights
    assert file.tensors["block0.down"].any(), "it starts at zero"
    DistilledDrafter(file, LayerRange(checkpoint, range(7), 64, for_drafter=True))


@pytest.mark.long
def test_ctrl_c_ends_it_and_its_stages_without_a_traceback(tmp_path: Path) -> None:
    folder = write_random_checkpoint(tmp_path / "model", layers=20, width=128, vocabulary=4100, context=1024)
    (corpus := tmp_path / "corpus.txt").write_text(CORPUS)
    command = [*RELAY, "distill", f"--model={folder}", f"--corpus={corpus}", "--stages=2", "--cores=1"]

    with subprocess.Popen(
        command,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(
            signal.SIGINT, signal.SIG_DFL
        ),  # A job in the background ignores it.
    ) as process:
        try:
            wait_until(
                lambda: len(list(filter(has_loaded, psutil.Process(process.pid).children()))) == 2, 300
            )
            os.killpg(process.pid, signal.SIGINT)
            _, complaints = process.communicate(timeout=300)  # Until every process has closed the pipe.
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

    assert (process.returncode, "Traceback" in complaints) == (130, False), complaints


@pytest.mark.long
def test_its_samples_go_with_it_however_it_is_ended(tmp_path: Path) -> None:
    (scratch := tmp_path / "scratch").mkdir()
    (corpus := tmp_path / "corpus.txt").write_text(CORPUS)
    command = [*RELAY, "distill", f"--out={tmp_path / 'drafter'}", f"--corpus={corpus}", "--cores=1"]

    with closing(ProcessGroup()) as group:
        process = group.spawn(command, tmp_path / "log", {"TMPDIR": str(scratch)})
        assert wait_until(
            lambda: any(scratch.glob("*distill*")) and psutil.Process(process.pid).children(), 600
        )
        process.terminate()

        assert wait_until(lambda: not any(scratch.glob("*distill*")), 60)


def has_loaded(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return any("numpy" in each.path for each in process.memory_maps())
    return False


def test_a_cluster_teaches_through_whichever_of_its_models_has_those_weights(monkeypatch) -> None:
    def status(name: str, weights: str, edge: int) -> dict:
        nodes = [{"ring": 0, "layers": layers} for layers in ([0, edge], [edge, 8]) if layers[0] < 8]
        pools = [{"id": each, "model": each, "is_named": True} for each in "abc"]
        return {"model": name, "fingerprint": f"weights={weights}", "nodes": nodes, "pools": pools}

    toy = open_checkpoint()
    statuses = {"a": status("older", "other", 2), "b": status("whole", toy.digest(), 8)}
    statuses["c"] = status("newer", toy.digest(), 5)
    monkeypatch.setattr(command, "fetch_status", lambda _url, _key, pool="a": json.dumps(statuses[pool]))

    assert command._served_at("http://relay", None, toy) == ("newer", [range(5), range(5, 8)])


@pytest.mark.parametrize(("count", "judged"), [(8, 4), (30, 3), (400, 20)])
def test_drafters_are_compared_on_several_samples_and_not_on_the_first(tmp_path, count, judged) -> None:
    paths = [tmp_path / f"{number:08}" for number in range(count)]
    for path in paths:
        path.touch()

    studied, held_out = studied_and_held_out(tmp_path)

    assert len(held_out) == judged and paths[0] in studied and sorted(studied + held_out) == paths
