"""A joiner's copy of the model stays in its own folder, and is exactly the files of the latest spec."""

import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.specs import model_files
from relay.cluster.joining.messages import FileName
from relay.errors import UserError
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from tests.agent.model_files import Gateway, contents, join, move
from tests.agent.model_files import folder as folder
from tests.speculation.heads import CONVERTED, OWN_HEADS, write_pair
from tools.random_model import write_random_checkpoint


@pytest.fixture
def gateway(monkeypatch: pytest.MonkeyPatch) -> Iterator[Gateway]:
    gateway = Gateway()
    monkeypatch.setattr(model_files, "ControlServers", lambda _: gateway)
    yield gateway


@settings(max_examples=1000)
@given(st.lists(st.sampled_from(["a", ".", "..", "/", "/../", "\n", "\r", "\0"]), max_size=8).map("".join))
def test_no_name_that_a_peer_may_send_leads_out_of_a_folder(name: str) -> None:
    try:
        msgspec.convert(name, FileName)
    except msgspec.ValidationError:
        return
    assert Path("/no/such/root") in Path("/no/such/root", name).resolve().parents


def test_a_name_is_checked_again_where_it_is_used(
    gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    spec = gateway.serve(write_random_checkpoint(tmp_path / "model"))
    (victim := tmp_path / "thesis.txt").write_text("the user's own")
    weights = spec.files["model/model/model.safetensors"]

    with pytest.raises(UserError, match="leads out"):
        join(folder, replace(spec, files={"a\n/../../../../thesis.txt": weights} | spec.files))

    assert victim.read_text() == "the user's own"


@pytest.mark.parametrize("option", ["kv_cache", "tls_dir", "drafter"])
def test_a_gateway_cannot_name_a_joiners_own_paths(
    option: str, gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    spec = gateway.serve(write_random_checkpoint(tmp_path / "model"))

    with pytest.raises(UserError, match=option):
        join(folder, replace(spec, options=spec.options | {option: str(tmp_path)}))


@pytest.mark.parametrize("shard", ["../weights", "a\n/../../weights", "{absolute}"])
def test_a_models_index_names_only_files_of_its_own_folder(shard: str, tmp_path: Path) -> None:
    model = write_random_checkpoint(tmp_path / "model")
    (model / "a\n").mkdir()
    index = {"weight_map": {"model.norm.weight": shard.format(absolute=tmp_path / "weights")}}
    (model / "model.safetensors").rename(tmp_path / "weights")
    (model / "model.safetensors.index.json").write_text(json.dumps(index))

    with pytest.raises(CheckpointError, match="no file of that folder"):
        open_checkpoint(model)


@pytest.mark.parametrize("name", ["generation_config.json", "drafter.safetensors"])
def test_a_file_that_the_model_loses_goes_from_a_joiner_and_no_other_is_fetched_again(
    name: str, gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    model = write_random_checkpoint(tmp_path / "model")
    (model / "generation_config.json").write_text('{"temperature": 0.1}')
    shutil.copy(TOY / "drafter.safetensors", model)
    files = join(folder, gateway.serve(model))
    before = contents(folder.files)

    (model / name).unlink()
    move(files, gateway.serve(model))

    assert before.pop(name) and contents(folder.files) == before
    assert gateway.sent == []


def test_the_last_model_stays_whole_until_the_next_is(
    gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    files = join(folder, gateway.serve(write_random_checkpoint(tmp_path / "first")))
    [first] = (each.path(each.spec.model) for each in files.replicas.values())
    before, spec = contents(first), gateway.serve(write_random_checkpoint(tmp_path / "next", layers=3))

    gateway.is_sound = False
    with pytest.raises(UserError, match="corrupted"):
        move(files, spec)
    assert contents(first) == before

    gateway.is_sound = True
    move(files, spec)
    assert contents(folder.files) == contents(tmp_path / "next")


@pytest.mark.parametrize("record", [b"", b'{"spec": {"sta', b"\xff" * 9, b'{"spec": 1}'])
def test_a_joiner_whose_record_of_its_files_is_damaged_joins_and_keeps_them(
    record: bytes, gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    spec = gateway.serve(write_random_checkpoint(tmp_path / "model"))
    join(folder, spec)
    folder.record_of(spec.id).write_bytes(record)
    gateway.sent = []

    join(folder, spec)

    assert contents(folder.files) == contents(tmp_path / "model") and gateway.sent == []


def test_files_in_a_folder_that_an_earlier_version_named_are_not_fetched_again(
    gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    spec = gateway.serve(write_random_checkpoint(tmp_path / "model"))
    join(folder, spec)
    [root] = folder.files.iterdir()
    root.rename(root.with_name("0" * 16))
    folder.record_of(spec.id).write_text(folder.record_of(spec.id).read_text().replace(root.name, "0" * 16))
    gateway.sent = []

    join(folder, spec)

    assert contents(root) == contents(tmp_path / "model") and gateway.sent == []
    assert list(folder.files.iterdir()) == [root]


@pytest.mark.parametrize("kind", [*OWN_HEADS, "gguf"])
def test_a_front_is_offered_no_weights_of_a_head_and_still_opens_the_model(
    kind: str, gateway: Gateway, folder: StateFolder, tmp_path: Path
) -> None:
    model = CONVERTED / "mtp.gguf" if kind == "gguf" else write_pair(kind, tmp_path)[0]
    whole, original = gateway.serve(model), open_checkpoint(model)
    folder.node_authority.rmdir()

    replica = join(folder, whole.for_a_front()).replicas[whole.id]

    assert original.has_head
    assert open_checkpoint(replica.path(whole.model), whole.digests).config == original.config
    for name in whole.files:
        copy = bytearray(replica.path(name).read_bytes())
        for file, start, stop in original.header_extents:
            if file == gateway.replica.path(name):
                copy[start:stop] = bytes(stop - start)
        assert not any(copy), name
