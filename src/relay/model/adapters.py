"""Relay applies no LoRA adapter. Weights beside one may be its base or may have it merged, and look alike."""

from collections.abc import Iterable
from pathlib import Path

from relay.model.errors import CheckpointError

ADAPTER_CONFIG = "adapter_config.json"
_WEIGHTS = ("adapter_model.safetensors", "adapter_model.bin")


def refuse_adapter(model: object, file_names: Iterable[str], if_merged: str) -> None:
    if found := sorted({ADAPTER_CONFIG, *_WEIGHTS}.intersection(file_names)):
        raise CheckpointError(
            f"{model} has a LoRA adapter ({', '.join(found)}), which Relay cannot apply. "
            "Merge it with PEFT's merge_and_unload(), and serve the folder that you save. "
            f"If the weights there have it merged already, or you want them without it, {if_merged}"
        )


def refuse_adapter_in(folder: Path) -> None:
    names = (each.name for each in folder.glob("*"))
    refuse_adapter(folder, names, "move those files out, or serve a folder of links to the others")
