"""Fields that early GGUF files lack, and the small file beside one in which its user supplies them.

Two models that differ only in such a field give the same early file, so Relay never guesses one.
"""

import json
from pathlib import Path

from relay.model.architectures.architecture import Fields
from relay.model.errors import CheckpointError
from relay.system.user_files import read_json

SUFFIX = ".fields.json"


class MissingFieldsError(CheckpointError):
    def __init__(self, missing: dict[str, str], supplement: Path) -> None:
        self.missing = missing
        super().__init__(
            "the GGUF file was converted without some fields that decide its answers. "
            f"Write {json.dumps(missing)} in {supplement}, with the numbers that the model's config.json "
            "has under those names. Then give that GGUF file to `relay serve` or `relay model` again"
        )


def with_supplied(fields: Fields, supplement: Path) -> Fields:
    """The supplement only adds numbers to the model's shape. It need not exist."""
    supplied, prefix = read_json(supplement), f"{fields.get('general.architecture')}."
    for name, value in supplied.items():
        if not name.startswith(prefix):
            raise CheckpointError(
                f"{supplement} has {name!r}, but may have only fields that begin {prefix!r}"
            )
        if not isinstance(value, int | float) or not value > 0:
            raise CheckpointError(f"{name} in {supplement} must be a number above 0")
        if fields.get(name) not in (None, 0, value):
            raise CheckpointError(
                f"the GGUF file has its own {name}, of {fields[name]}; delete that from {supplement}"
            )
    return {**fields, **supplied}


def refuse_missing(fields: Fields, supplement: Path) -> None:
    missing = {name: source for name, source in _needed(fields).items() if not fields.get(name)}
    if missing:
        raise MissingFieldsError(missing, supplement)


def _needed(fields: Fields) -> dict[str, str]:
    """Those whose absence does not mean a default, each with its name in `config.json`."""
    architecture, needed = fields["general.architecture"], dict[str, str]()
    if architecture == "deepseek2":
        needed |= {"expert_group_count": "n_group", "expert_group_used_count": "topk_group"}
    has_yarn = fields.get(f"{architecture}.rope.scaling.type") == "yarn"
    if has_yarn and fields.get("tokenizer.ggml.pre") == "kimi-k2":  # Kimi K2 does not use YaRN's default.
        needed["rope.scaling.yarn_beta_fast"] = "beta_fast"
    return {f"{architecture}.{name}": source for name, source in needed.items()}
