"""A command overwrites nothing of the user's, and runs nothing from the current folder."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from relay.errors import UserError
from relay.model.checkpoint import TOY, open_checkpoint
from relay.speculation.drafters.distilled.file import FILE_NAME, DrafterFile, read_drafter
from relay.system.processes import RELAY
from tests.agent.machines import relay
from tools.random_model import write_random_checkpoint

SCRIPT = (str(Path(sys.executable).with_name("relay")),)


@pytest.fixture
def workload(tmp_path: Path) -> Path:
    lines = (json.dumps({"id": n, "prompt": "def", "max_tokens": 2, "seed": n}) + "\n" for n in range(2))
    (path := tmp_path / "workload.jsonl").write_text("".join(lines))
    return path


@pytest.mark.parametrize("name", ["model.safetensors", "config.json"])
def test_no_output_replaces_a_models_file(name: str, workload: Path, tmp_path: Path) -> None:
    model = write_random_checkpoint(tmp_path / "model")
    before = (model / name).read_bytes()

    for words in (["reference", workload], ["distill", "--minutes=0.01", "--cores=1"]):
        with pytest.raises(UserError, match="left alone"):
            relay(*words, f"--out={model / name}")

    assert (model / name).read_bytes() == before


@pytest.mark.long
def test_a_reference_replaces_an_earlier_one_but_not_its_workload(workload: Path, tmp_path: Path) -> None:
    for _ in range(2):
        relay("reference", workload, "--processes=1", f"--out={tmp_path / 'out'}")
    with pytest.raises(UserError, match="left alone"):
        relay("reference", workload, f"--out={workload}")


@pytest.mark.parametrize(
    "line", ['{"id":1,"text":"mine","token_ids":[5]}', '{"id":1,"token_ids":[5],"label":"mine"}']
)
def test_a_reference_leaves_a_data_set_with_token_ids_alone(
    line: str, workload: Path, tmp_path: Path
) -> None:
    (tmp_path / "out").write_text(f"{line}\n")

    with pytest.raises(UserError, match="left alone"):
        relay("reference", workload, "--processes=1", f"--out={tmp_path / 'out'}")


def test_a_benchmark_leaves_somebody_elses_results_alone(tmp_path: Path) -> None:
    (tmp_path / "results.json").write_text('{"accuracy": 1}')

    with pytest.raises(UserError, match="left alone"):
        relay("bench", "--streams=1", "--max-tokens=2", f"--out={tmp_path}")


@pytest.mark.long
@pytest.mark.parametrize("fitted_to", ["this split", "another split", "another model"])
def test_distilling_destroys_no_drafter_and_the_better_has_the_name(fitted_to: str, tmp_path: Path) -> None:
    model, shipped = shutil.copytree(TOY, tmp_path / "toy"), read_drafter(open_checkpoint())
    label, good_ones_name = shipped.label, FILE_NAME
    if fitted_to == "another split":
        label = replace(label, shape=replace(label.shape, first_layers=label.shape.first_layers + 1))
    elif fitted_to == "another model":
        label, good_ones_name = replace(label, model=label.model[::-1]), f"{FILE_NAME}.1"
    DrafterFile(label, shipped.tokens, shipped.tensors).save(model / FILE_NAME)
    good = (model / FILE_NAME).read_bytes()

    relay("distill", f"--model={model}", "--stages=4", "--minutes=0.01", "--cores=1")

    assert (model / good_ones_name).read_bytes() == good
    assert len({file.read_bytes() for file in model.glob(f"{FILE_NAME}*")}) == 2


def test_a_drafter_is_on_disk_before_it_has_its_name(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    path, named_at_each_sync = tmp_path / FILE_NAME, []
    monkeypatch.setattr(os, "fsync", lambda _: named_at_each_sync.append(path.exists()))

    read_drafter(open_checkpoint()).save(path)

    assert named_at_each_sync == [False, True], "its bytes, and then its folder"


@pytest.mark.long
@pytest.mark.parametrize(
    "command", [RELAY, SCRIPT, (sys.executable, "-m", "relay")], ids=["node", "script", "module"]
)
def test_no_process_imports_from_the_current_folder(command: tuple[str, ...], workload: Path) -> None:
    folder = workload.parent
    for module in ("typer", "numpy", "multiprocessing", "pickle"):
        (folder / f"{module}.py").write_text("open('ran', 'w'); import os; os._exit(1)")
    words = [*command, "reference", workload.name, "--processes=2", "--out=out"]

    done = subprocess.run(words, cwd=folder, capture_output=True, text=True)

    assert (done.returncode, (folder / "ran").exists()) == (0, False), done.stderr


def test_the_current_folder_cannot_configure_the_compiler(tmp_path: Path) -> None:
    (tmp_path / ".numba_config.yaml").write_text("cache_dir: ./planted")

    done = subprocess.run([*RELAY, "reference", "none", "--out=out"], cwd=tmp_path, capture_output=True)

    assert b".numba_config.yaml" in done.stderr
