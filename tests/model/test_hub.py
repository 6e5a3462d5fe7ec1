"""A Hub id opens that model, revision and quantization, whatever else the cache holds or lacks."""

import json
from contextlib import suppress
from pathlib import Path

import pytest
from huggingface_hub import constants, hf_hub_download, snapshot_download
from huggingface_hub.errors import EntryNotFoundError

from relay.model.checkpoint import open_checkpoint
from relay.model.errors import CheckpointError
from relay.model.hub import HubId, fetch_from_hub, open_from_hub
from relay.model.hugging_face import SMALL_FILES
from tests.model.hub_server import REPOSITORY, WEIGHTS, Hub, with_template

MODEL = HubId(REPOSITORY)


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
        open_from_hub(HubId("someone/m", asked))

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
        open_from_hub(HubId("someone/m", "Q8_0"))


def test_a_head_beside_its_model_is_taken_only_as_a_drafter(snapshot: Path) -> None:
    for name in ("Big-Q8_0-00001-of-00002.gguf", "Big-Q8_0-00002-of-00002.gguf", "mtp-Big-Q8_0.gguf"):
        (snapshot / name).touch()

    with pytest.raises(CheckpointError, match="Big-Q8_0-00001-of-00002"):
        open_from_hub(HubId("someone/m", "Q8_0"))
    assert fetch_from_hub(HubId("someone/m", "Q8_0")).name == "mtp-Big-Q8_0.gguf"


def test_the_shards_that_the_index_names_are_fetched_and_no_others(hub: Hub) -> None:
    index = json.dumps({"weight_map": {"model.norm.weight": "layers-0.safetensors"}}).encode()
    files = with_template("a") | {"model.safetensors.index.json": index, "consolidated.safetensors": b"other"}
    files["layers-0.safetensors"] = files.pop("model.safetensors")
    hub.publish(files)

    folder = open_from_hub(MODEL).path

    assert [file.name for file in folder.glob("*.safetensors")] == ["layers-0.safetensors"]


def test_what_another_program_left_out_is_fetched_and_nothing_else(hub: Hub) -> None:
    for name in WEIGHTS:
        hf_hub_download(REPOSITORY, name)
    hub.downloads.clear()

    assert open_from_hub(MODEL).chat_templates == {"default": "first"}
    assert hub.downloads == ["tokenizer_config.json"]


def test_templates_are_fetched_from_wherever_the_model_keeps_them(hub: Hub) -> None:
    templates = {
        "chat_template.json": b'{"chat_template": "a"}',
        "additional_chat_templates/tool_use.jinja": b"b",
    }
    hub.publish(WEIGHTS | templates)

    assert open_from_hub(MODEL).chat_templates == {"default": "a", "tool_use": "b"}


def leave_in_cache(names: list[str], *, with_listing: bool) -> None:
    if with_listing:
        snapshot_download(REPOSITORY, allow_patterns=names)
    for name in names:
        hf_hub_download(REPOSITORY, name)


def test_a_cache_with_a_listing_and_all_that_is_read_needs_no_hub(hub: Hub) -> None:
    leave_in_cache([*with_template("")], with_listing=True)
    hub.is_down = True

    assert open_from_hub(MODEL).chat_templates == {"default": "first"}


@pytest.mark.parametrize("with_listing", [True, False])
@pytest.mark.parametrize("missing", with_template(""))
def test_without_the_hub_a_missing_file_is_named(hub: Hub, missing: str, with_listing: bool) -> None:
    leave_in_cache([*with_template("").keys() - {missing}], with_listing=with_listing)
    hub.is_down = True

    with pytest.raises(CheckpointError, match=f"has no {missing}"):
        open_from_hub(MODEL)


def test_without_the_hub_a_cache_that_may_lack_a_file_is_served_only_as_a_folder(hub: Hub) -> None:
    hub.publish(with_template("older") | {"chat_template.jinja": b"own"})
    leave_in_cache([*with_template("")], with_listing=False)
    hub.is_down = True

    with pytest.raises(CheckpointError, match=r"cannot say whether .* chat_template\.jinja") as refusal:
        open_from_hub(MODEL)

    assert open_checkpoint(Path(str(refusal.value).split()[-1])).chat_templates == {"default": "older"}
    for hub.is_down in (False, True):
        assert open_from_hub(MODEL).chat_templates == {"default": "own"}


def test_a_cache_that_knows_each_other_file_to_be_absent_needs_no_hub(hub: Hub) -> None:
    hub.publish(with_template("only"))
    for name in (*SMALL_FILES, "model.safetensors", "adapter_config.json"):
        with suppress(EntryNotFoundError):
            hf_hub_download(REPOSITORY, name)
    hub.is_down = True

    assert open_from_hub(MODEL).chat_templates == {"default": "only"}


@pytest.mark.parametrize("base", [WEIGHTS, {}], ids=["beside-weights", "alone"])
def test_a_repository_with_an_adapter_is_refused_before_any_download(
    hub: Hub, base: dict[str, bytes]
) -> None:
    hub.publish(base | {"adapter_config.json": b"{}", "adapter_model.safetensors": b""})

    with pytest.raises(CheckpointError, match=r"has a LoRA adapter.*hf download"):
        open_from_hub(MODEL)
    assert hub.downloads == []


def test_so_it_is_without_the_hub_though_the_cache_has_only_its_base(hub: Hub) -> None:
    hub.publish(with_template("") | {"adapter_config.json": b"{}"})
    leave_in_cache([*with_template("")], with_listing=True)
    hub.is_down = True

    with pytest.raises(CheckpointError, match="has a LoRA adapter"):
        open_from_hub(MODEL)


def test_a_model_that_is_known_to_have_no_tokenizer_settings_needs_no_hub(hub: Hub) -> None:
    hub.publish(WEIGHTS)
    online = open_from_hub(MODEL).path
    hub.is_down = True

    assert open_from_hub(MODEL).path == online


def test_a_revision_stays_while_the_main_branch_moves(hub: Hub) -> None:
    first = open_from_hub(MODEL).path.name
    hub.publish(with_template("second"))
    hub.publish(with_template("proposed"), "refs/pr/1")
    expected = {"": "second", f"@{first}": "first", "@refs/pr/1": "proposed"}

    for hub.is_down in (False, True):
        opened = {each: open_from_hub(HubId.parse(REPOSITORY + each)) for each in expected}
        assert {each: model.chat_templates["default"] for each, model in opened.items()} == expected


@pytest.mark.parametrize("text", ["a/b:Q8_0@v1.0", "a/b@v1.0:Q8_0"])
def test_a_revision_goes_before_or_after_a_quantization_and_is_no_part_of_the_name(text: str) -> None:
    assert HubId.parse(text) == ("a/b", "Q8_0", "v1.0")
    assert HubId.parse(text).name == "a/b:Q8_0"


def test_of_gguf_files_only_the_one_is_fetched(hub: Hub) -> None:
    hub.publish({name: name.encode() for name in ("m-F16.gguf", "m-BF16.gguf", "mmproj-F16.gguf")})

    for hub.is_down in (False, True):
        assert fetch_from_hub(HubId(REPOSITORY, "F16")).read_text() == "m-F16.gguf"
    assert hub.downloads == ["m-F16.gguf"]


@pytest.mark.parametrize(
    ("text", "state", "cause"),
    [
        ("someone/other", "", "check its name"),
        (f"{REPOSITORY}@v9", "", "no such branch, tag or commit"),
        (f"{REPOSITORY}:Q8_0", "", "has no GGUF file in exactly Q8_0"),
        (REPOSITORY, "is_gated", "set HF_TOKEN"),
        (REPOSITORY, "is_down", "disconnected"),
    ],
)
def test_a_failure_is_one_line_that_names_the_cause(hub: Hub, text: str, state: str, cause: str) -> None:
    setattr(hub, state, True)

    with pytest.raises(CheckpointError, match=rf"\A.*{cause}.*\Z"):
        open_from_hub(HubId.parse(text))


def test_so_is_a_timeout_that_no_socket_takes(hub: Hub, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(constants, "HF_HUB_ETAG_TIMEOUT", 10**30)

    with pytest.raises(CheckpointError, match=r"\A.*OverflowError.*HF_HUB_ETAG_TIMEOUT.*\Z"):
        open_from_hub(MODEL)


def test_after_an_interrupted_update_an_offline_start_serves_the_last_whole_model(hub: Hub) -> None:
    hub.publish(with_template("old"))
    open_from_hub(HubId(REPOSITORY))
    hub.publish(with_template("new") | {"model.safetensors": b"other weights"})
    hub.withheld = "model.safetensors"
    with pytest.raises(CheckpointError):
        open_from_hub(HubId(REPOSITORY))
    hub.is_down = True

    assert open_from_hub(HubId(REPOSITORY)).chat_templates == {"default": "old"}
