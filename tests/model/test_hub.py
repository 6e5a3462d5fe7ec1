"""`owner/name:QUANTIZATION` opens that quantization, whatever else the cache holds."""

import json
import shutil
from fnmatch import fnmatch
from pathlib import Path

import pytest
from huggingface_hub import constants

from relay.model import hub
from relay.model.errors import CheckpointError
from relay.model.hub import fetch_from_hub, open_from_hub
from tools.random_model import write_random_checkpoint


@pytest.mark.parametrize(
    ("asked", "cached", "opened"),
    [
        ("Q6_K", ["m-Q6_K_L.gguf"], None),
        ("F16", ["m-BF16.gguf"], None),
        ("Q4_0", ["m-Q4_0_4_4.gguf", "mmproj-Q4_0.gguf"], None),
        ("Q2_K", ["m-UD-Q2_K.gguf"], None),
        ("F16", ["m-f16-Q4_K.gguf"], None),
        ("F16", ["BF16.gguf", "model.f16.gguf"], "model.f16.gguf"),
        ("q4_k_m", ["m_Q4_K_M-imat.gguf"], "m_Q4_K_M-imat.gguf"),
        ("Q8_0", [f"Q8_0/m-Q8_0-0000{part}-of-00002.gguf" for part in (2, 1)], "00001-of-00002.gguf"),
    ],
)
def test_a_cached_file_of_another_quantization_is_never_opened(
    asked: str, cached: list[str], opened: str | None, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    repository, commit = tmp_path / "models--someone--m", "c" * 40
    for file in (repository / "refs/main", *(repository / "snapshots" / commit / name for name in cached)):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(commit)

    with pytest.raises(CheckpointError) as error:  # They are no models, and the error names the one tried.
        open_from_hub("someone/m", asked)

    assert (opened or "someone/m ") in str(error.value)


@pytest.fixture
def snapshot(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """The cached files of `someone/m`."""
    monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(constants, "HF_HUB_OFFLINE", True)
    repository, commit = tmp_path / "models--someone--m", "c" * 40
    for folder in ("refs", f"snapshots/{commit}/small"):
        (repository / folder).mkdir(parents=True)
    (repository / "refs/main").write_text(commit)
    return repository / "snapshots" / commit


@pytest.mark.parametrize("other", ["Big-draft-Q8_0.gguf", "Big-abliterated-Q8_0.gguf", "small/Big-Q8_0.gguf"])
def test_a_quantization_that_several_models_have_is_refused(snapshot: Path, other: str) -> None:
    for name in ("Big-Q8_0-00001-of-00002.gguf", "Big-Q8_0-00002-of-00002.gguf", other):
        (snapshot / name).touch()

    with pytest.raises(CheckpointError, match="holds several models in Q8_0"):
        open_from_hub("someone/m", "Q8_0")


def test_a_head_beside_its_model_is_taken_only_as_a_drafter(snapshot: Path) -> None:
    for name in ("Big-Q8_0-00001-of-00002.gguf", "Big-Q8_0-00002-of-00002.gguf", "mtp-Big-Q8_0.gguf"):
        (snapshot / name).touch()

    with pytest.raises(CheckpointError, match="Big-Q8_0-00001-of-00002"):
        open_from_hub("someone/m", "Q8_0")
    assert fetch_from_hub("someone/m", "Q8_0").name == "mtp-Big-Q8_0.gguf"


def test_the_shards_that_the_index_names_are_fetched_and_no_others(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    published, cache = write_random_checkpoint(tmp_path / "published"), tmp_path / "cache"
    (published / "model.safetensors").rename(published / "layers-0.safetensors")
    (published / "consolidated.safetensors").touch()
    index = {"weight_map": {"model.norm.weight": "layers-0.safetensors"}}
    (published / "model.safetensors.index.json").write_text(json.dumps(index))
    cache.mkdir()

    def download(repository: str, allow_patterns: list[str], local_files_only: bool) -> Path:
        for file in () if local_files_only else published.iterdir():
            if any(fnmatch(file.name, pattern) for pattern in allow_patterns):
                shutil.copy(file, cache)
        return cache

    monkeypatch.setattr(hub, "snapshot_download", download)

    assert open_from_hub("someone/m", None).path == cache
    assert [file.name for file in cache.glob("*.safetensors")] == ["layers-0.safetensors"]
