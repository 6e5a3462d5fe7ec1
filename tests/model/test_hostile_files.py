"""A model's files are a stranger's. Whatever they say, the model is refused in one line, or it runs."""

import json
import math
import re
import shutil
import struct
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from relay.backend.interface import NonFiniteError
from relay.backend.layers import LayerRange
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.gguf.header import read_header
from tests.model.checkpoints import CONVERTED, IN_GGUF, random_model
from tests.model.folders import save_in_fp8, save_in_mxfp4
from tests.model.gguf_writer import write_gguf
from tests.model.steps import feed

ODD_NUMBERS = [-(2**40), -1, 0, 1, 3, 16, 2**31, 2**62, 10**400, -0.5, 1e-300, 1e300, math.inf, math.nan]
ODD_VALUES = [*ODD_NUMBERS, None, True, "", "16", [], [1], ["sliding_attention"] * 99, {}, {"factor": 0}]
MODELS = ["llama3", "qwen3_moe", "gemma3", "qwen3_5_moe", "gpt_oss", "deepseek_v3"]


def run_unless_refused(path: Path) -> None:
    with suppress(CheckpointError, NonFiniteError):
        checkpoint = open_checkpoint(path)
        model = LayerRange(checkpoint, range(checkpoint.config.layers), 64)
        count = min(checkpoint.config.context, 40)
        feed(model, model.open(count, [])[0], 0, [1] * count)


def places(fields: dict) -> list[tuple[dict, str]]:
    inner = (place for value in fields.values() if isinstance(value, dict) for place in places(value))
    return [*((fields, name) for name in fields), *inner]


@pytest.mark.parametrize("window", [-1, -(2**40), 2**40, 2.5])
def test_a_sliding_window_that_is_no_length_is_refused(tmp_path, window):
    random_model("gemma3").save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)
    config = tmp_path / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"sliding_window": window}))

    with pytest.raises(CheckpointError, match="window"):
        open_checkpoint(tmp_path)


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("name", MODELS)
def test_no_value_in_any_field_of_a_config_crashes_the_loader_or_a_kernel(tmp_path, name):
    random_model(name).save_pretrained(tmp_path)
    shutil.copy(TOY / "tokenizer.json", tmp_path)
    config = tmp_path / "config.json"
    fields, sound = json.loads(config.read_text()), open_checkpoint(tmp_path).config

    for within, field in places(fields):
        before = within[field]
        for within[field] in ODD_VALUES:
            config.write_text(json.dumps(fields))
            with suppress(CheckpointError):
                if open_checkpoint(tmp_path).config != sound:
                    run_unless_refused(tmp_path)
        within[field] = before


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("name", MODELS)
def test_no_damage_to_a_gguf_header_crashes_the_loader_or_a_kernel(tmp_path, name):
    path = tmp_path / "model.gguf"
    write_gguf(path, random_model(name)) if name in IN_GGUF else shutil.copy(CONVERTED / f"{name}.gguf", path)
    sound, header = path.read_bytes(), read_header(path)
    # Each field's type and value follow its name, as do each tensor's shape, type and place.
    ends = [sound.index(each.encode()) + len(each) for each in (*header.fields, *list(header.tensors)[:3])]
    offsets = st.builds(int.__add__, st.sampled_from([0, *ends]), st.sampled_from(range(0, 32, 4)))
    words = st.sampled_from([*range(13), 2**31 - 1, 2**31, 2**32 - 1, 0x7F800000]).map(
        struct.Struct("<I").pack
    )

    @settings(max_examples=300)
    @given(st.lists(st.tuples(offsets, words | st.binary(min_size=4, max_size=4)), min_size=1, max_size=2))
    def check(changes):
        damaged = bytearray(sound)
        for offset, word in changes:
            damaged[offset : offset + 4] = word
        path.write_bytes(damaged)
        run_unless_refused(path)

    check()


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("name", ["deepseek_v3", "gpt_oss"])
def test_no_shape_or_type_in_a_quantized_folders_header_crashes_the_loader_or_a_kernel(tmp_path, name):
    model = random_model(name, hidden_size=64, intermediate_size=32)
    save_in_mxfp4(model, tmp_path) if name == "gpt_oss" else save_in_fp8(model, tmp_path, (32, 32))
    sound = (path := tmp_path / "model.safetensors").read_bytes()
    header_end = 8 + int.from_bytes(sound[:8], "little")
    entries, data = json.loads(sound[8:header_end]), sound[header_end:] + bytes(2**16)

    for tensor in filter(re.compile(r"layers\.1\..*(kv_b|experts\.(0\.)?(gate|down))").search, entries):
        shape = entries[tensor]["shape"]
        changes = [
            {"shape": each} for each in ([], [0], [-3, 3], [-1, -1], shape[::-1], [1, *shape], [*shape, 1])
        ]
        for change in [*changes, *({"dtype": each} for each in ("F8_E4M3", "U8", "BF16", "MXFP4", "Q8_0"))]:
            header = json.dumps(entries | {tensor: entries[tensor] | change}).encode()
            path.write_bytes(len(header).to_bytes(8, "little") + header + data)
            run_unless_refused(tmp_path)


def test_a_broken_tokenizer_is_refused_in_one_line(tmp_path):
    shutil.copytree(TOY, tmp_path, dirs_exist_ok=True)
    (tmp_path / "tokenizer.json").write_text('{"model": 7}')

    with pytest.raises(CheckpointError, match="tokenizer"):
        open_checkpoint(tmp_path).tokenizer()
