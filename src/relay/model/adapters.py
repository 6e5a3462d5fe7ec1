"""Relay applies no LoRA adapter. Weights beside one may be its base or may have it merged, and look alike."""

from collections.abc import Iterable

from relay.model.errors import CheckpointError

ADAPTER_CONFIG = "adapter_config.json"
_WEIGHTS = ("adapter_model.safetensors", "adapter_model.bin")


def adapter_files(file_names: Iterable[str]) -> list[str]:
    return sorted({ADAPTER_CONFIG, *_WEIGHTS}.intersection(file_names))


def refuse_adapter(model: object, file_names: Iterable[str], if_merged: str) -> None:
    if found := adapter_files(file_names):
        raise CheckpointError(
            f"{model} has a LoRA adapter ({', '.join(found)}), which Relay cannot apply. "
            "Merge it with PEFT's merge_and_unload(), and serve the folder that you save. "
            f"If the weights there have it merged already, or you want them without it, {if_merged}"
        )
