"""A file as people save or type it gives the clean file's result, or a message that names the cause."""

import gzip
import json
import shutil
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization

from relay.agent.host.preflight import check_api
from relay.errors import UserError
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.options import ApiOptions
from relay.speculation.drafters.distilled.training.corpus import read_corpus
from relay.testbed.profile import load_profile
from relay.testbed.traffic.workload import read_workload
from tools.certificates import issue

CONFIG = (TOY / "config.json").read_text()
MODEL_FILES = {
    **{name: (TOY / name).read_text("utf-8") for name in ("tokenizer.json", "tokenizer_config.json")},
    "config.json": CONFIG,
    "generation_config.json": '{\n"temperature": 0.5\n}\n',
    "chat_template.jinja": "é\n{{ messages }}\n",
    "special_tokens_map.json": '{"pad_token": "<|endoftext|>"}',
}
PROFILE = "[wan]\nhops_ms = [10, 20]\nloss_percent = 1\n"
REQUEST = {"id": "a", "at": 0, "tenant": "t", "prompt": "é\u2028", "max_tokens": 1, "temperature": 0}
WORKLOAD = 2 * (json.dumps(REQUEST | {"top_p": 1, "seed": 1}, ensure_ascii=False) + "\n")
TEXT = 20 * "Un café, s'il vous plaît.\n"


def from_windows(text: str) -> bytes:
    return text.replace("\n", "\r\n").encode("utf-8-sig")


def written(file: Path, content: bytes) -> Path:
    file.write_bytes(content)
    return file


def model_with(folder: Path, files: dict[str, bytes]) -> tuple[object, ...]:
    shutil.copytree(TOY, folder, ignore=shutil.ignore_patterns("sibling", "drafter*"))
    for name, content in files.items():
        written(folder / name, content)
    model = open_checkpoint(folder)
    return model.config, model.generation, model.chat_templates, model.special_tokens, model.tokenizer_json()


def test_a_models_files_from_windows_are_the_same_model(tmp_path):
    clean = model_with(tmp_path / "a", {name: text.encode() for name, text in MODEL_FILES.items()})

    assert model_with(tmp_path / "b", {name: from_windows(t) for name, t in MODEL_FILES.items()}) == clean


@pytest.mark.parametrize("name", MODEL_FILES)
def test_one_in_another_encoding_is_named(tmp_path, name):
    with pytest.raises(CheckpointError, match=f"{name} is not UTF-8"):
        model_with(tmp_path / "a", {name: MODEL_FILES[name].encode("utf-16")})


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("generation_config.json", '{\n"top_k": 1,\n}', r"generation_config.json is not valid JSON.*line \d"),
        ("generation_config.json", "[]", "must hold a JSON object"),
        ("generation_config.json", '{"eos_token_id": ["0"]}', "eos_token_id must be whole numbers"),
        ("config.json", CONFIG.replace("{", '{"max_position_embeddings": 99999,', 1), "embeddings' twice"),
        ("config.json", CONFIG.replace(": true", ': "false"'), "'tie_word_embeddings' is the text 'false'"),
    ],
)
def test_so_is_a_slip_of_the_hand(tmp_path, name, text, cause):
    with pytest.raises(CheckpointError, match=cause):
        model_with(tmp_path / "a", {name: text.encode()})


@pytest.mark.parametrize(
    ("text", "read"),
    [
        (PROFILE, lambda file: load_profile(str(file))),
        (WORKLOAD, read_workload),
        (TEXT, lambda f: read_corpus([f])),
    ],
    ids=["profile", "workload", "corpus"],
)
def test_other_files_from_windows_are_the_same_or_are_refused_by_their_encoding(tmp_path, text, read):
    assert read(written(tmp_path / "a", from_windows(text))) == read(written(tmp_path / "b", text.encode()))
    with pytest.raises(UserError, match="UTF-8"):
        read(written(tmp_path / "c", text.encode("utf-16")))


def test_a_workloads_faulty_line_is_named(tmp_path):
    with pytest.raises(UserError, match=r"line 4 of .*missing required field `at`"):
        read_workload(written(tmp_path / "a.gz", gzip.compress(from_windows(WORKLOAD + '\n{"id": "b"}'))))


def test_a_profiles_setting_above_its_table_is_not_dropped(tmp_path):
    with pytest.raises(UserError, match="jitter_ms is outside its tables"):
        load_profile(str(written(tmp_path / "a", f"jitter_ms = 5\n{PROFILE}".encode())))


def test_a_corpus_loses_no_letters_in_silence(tmp_path):
    written(tmp_path / "good", TEXT.encode())
    old, told = written(tmp_path / "old", TEXT.encode("cp1252")), []

    assert read_corpus([tmp_path], told.append) == TEXT
    assert str(old) in told[0]


def test_a_key_for_https_that_has_a_passphrase_is_refused_and_nothing_waits_for_one(tmp_path):
    credentials = issue(tmp_path, "site")
    key = serialization.load_pem_private_key(credentials.key.read_bytes(), None)
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    locked = written(
        tmp_path / "locked", key.private_bytes(*form, serialization.BestAvailableEncryption(b"a"))
    )

    with pytest.raises(UserError, match="passphrase"):
        check_api(ApiOptions(ssl_certfile=credentials.certificate, ssl_keyfile=locked))
