"""`owner/name:QUANTIZATION` opens that quantization, whatever else the cache holds."""

from pathlib import Path

import pytest
from huggingface_hub import constants

from relay.model.errors import CheckpointError
from relay.model.hub import open_from_hub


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
