"""Where a model's files do not say what it is, it is refused, and the refusal's advice works."""

import json
import shutil
from pathlib import Path

import pytest

from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.gguf.header import read_header
from tests.model.checkpoints import CONVERTED
from tests.model.gguf_writer import copy_gguf

WHOLE = CONVERTED / "deepseek_v3.gguf"
GROUPS = "deepseek2.expert_group_count", "deepseek2.expert_group_used_count"
BETA = "deepseek2.rope.scaling.yarn_beta_fast"
KIMI = {"tokenizer.ggml.pre": "kimi-k2"}


def early_file(folder: Path, missing: tuple[str, ...], changes: dict[str, object]) -> Path:
    return copy_gguf(WHOLE, folder / "early.gguf", dict.fromkeys(missing) | changes)


@pytest.mark.parametrize(
    ("missing", "changes"),
    [
        (GROUPS, {"deepseek2.embedding_length": 7168, "deepseek2.expert_count": 256}),
        (GROUPS[1:], {}),
        ((BETA,), KIMI),
        ((*GROUPS, BETA), KIMI),
    ],
    ids=["deepseeks-sizes", "one", "kimis-tokenizer", "all"],
)
def test_an_early_gguf_file_is_refused_with_every_field_that_it_lacks(tmp_path, missing, changes):
    with pytest.raises(CheckpointError, match=r"in \S+/early\.fields\.json") as refusal:
        open_checkpoint(early_file(tmp_path, missing, changes))

    assert tuple(name for name in (*GROUPS, BETA) if name in str(refusal.value)) == missing


def test_with_those_fields_beside_it_it_is_the_whole_files_model_and_joiners_are_sent_them(tmp_path):
    fields, supplement = read_header(WHOLE).fields, tmp_path / "early.fields.json"
    supplement.write_text(json.dumps({name: fields[name] for name in (*GROUPS, BETA)}))

    early = open_checkpoint(early_file(tmp_path, (*GROUPS, BETA), KIMI))

    assert early.digest() == open_checkpoint(WHOLE).digest()
    assert supplement in {extent.file for extent in early.header_extents}


@pytest.mark.parametrize(
    ("supplied", "cause"),
    [
        ({GROUPS[0]: "n_group"}, "must be a number"),
        ({GROUPS[0]: 0}, "must be a number"),
        ({GROUPS[0]: 2.5}, "groups"),
        ({GROUPS[0]: 1000}, "groups"),
        ({"deepseek2.block_count": 1}, "has its own"),
        ({"deepseek2.expert_groups": 2}, "expert_groups"),
        ({"tokenizer.ggml.eos_token_id": 2}, "only fields that begin"),
    ],
    ids=range(7),
)
def test_a_supplied_field_that_is_wrong_is_refused(tmp_path, supplied, cause):
    sound = {GROUPS[0]: read_header(WHOLE).fields[GROUPS[0]]}
    (tmp_path / "early.fields.json").write_text(json.dumps(sound | supplied))

    with pytest.raises(CheckpointError, match=cause):
        open_checkpoint(early_file(tmp_path, GROUPS[:1], {}))


@pytest.mark.parametrize("name", ["adapter_config.json", "adapter_model.safetensors", "adapter_model.bin"])
def test_a_folder_with_an_adapter_is_refused_until_that_is_moved_out(tmp_path, name):
    (adapter := tmp_path / name).write_text("{}")
    with pytest.raises(CheckpointError, match=f"has a LoRA adapter .{name}"):
        open_checkpoint(tmp_path)

    shutil.copytree(TOY, tmp_path, dirs_exist_ok=True)
    with pytest.raises(CheckpointError, match=f"has a LoRA adapter .{name}"):
        open_checkpoint(tmp_path)

    (tmp_path / "lora").mkdir()
    adapter.rename(tmp_path / "lora" / name)
    assert open_checkpoint(tmp_path).digest() == open_checkpoint().digest()


def test_an_adapter_in_gguf_is_refused_as_that(tmp_path):
    with pytest.raises(CheckpointError, match=r"is a LoRA adapter.*llama-export-lora"):
        open_checkpoint(copy_gguf(WHOLE, tmp_path / "m.gguf", {"general.type": "adapter"}))
