"""A model that an earlier release stored, and this one refuses, is served by no gateway."""

import asyncio
import shutil
from collections.abc import Callable
from pathlib import Path
from unittest.mock import patch

import pytest
from huggingface_hub import hf_hub_download, snapshot_download
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from relay.agent.pools import vetting
from relay.agent.pools.vetting import Vetter
from relay.cluster.duties import DutyTable
from relay.errors import UserError
from tests.agent.operations import Box, Site
from tests.agent.operations import site as site
from tests.model.checkpoints import YARN, change_config
from tests.model.conftest import hub as hub
from tests.model.hub_server import REPOSITORY, WEIGHTS, Hub, with_template
from tools.random_model import write_random_checkpoint

pytestmark = pytest.mark.untimed

ADAPTER = "adapter_config.json"


def as_an_earlier_release_left_it(site: Site) -> None:
    for replica in site.first.folder.replicas():
        site.first.folder.save_replica(replace(replica, is_vetted=False))


def vet(site: Site, box: Box) -> None:
    asyncio.run(Vetter(box, box.files, print).look_at_records())
    site.gossip()


def refusal_after_a_start(site: Site) -> str:
    """As the last gateway tells its front. If there are several, it has only a copy of the model."""
    for box in site.boxes:
        box.power_on()
        vet(site, box)
    return refusal_now(site)


def refusal_now(site: Site) -> str:
    duties = DutyTable(site.last.roster).of(site.last.name, {}, is_synced=True)
    (pool,) = (each for each in duties.pools if each.names)
    return pool.refusal


def serve_with_an_adapter(site: Site) -> Path:
    site.serve()
    as_an_earlier_release_left_it(site)
    (adapter := site.model("a") / ADAPTER).write_text("{}")
    return adapter


def test_an_adapter_is_refused_until_it_is_moved_out(site: Site) -> None:
    adapter = serve_with_an_adapter(site)

    assert f"{adapter.parent} has a LoRA adapter" in refusal_after_a_start(site)
    assert site.start() and "is not served" in site.said and "as it was" not in site.said
    assert refusal_after_a_start(site)

    adapter.unlink()
    assert not refusal_after_a_start(site)


@pytest.mark.parametrize("is_old", [False, True])
def test_an_adapter_that_is_later_trained_into_a_checked_folder_stops_nothing(
    site: Site, is_old: bool
) -> None:
    site.serve()
    if is_old:
        as_an_earlier_release_left_it(site)
        assert not refusal_after_a_start(site)

    (site.model("a") / ADAPTER).write_text("{}")

    assert not refusal_after_a_start(site)


def test_a_refusal_outlasts_a_change_of_settings_and_a_folder_that_is_away(site: Site) -> None:
    folder = serve_with_an_adapter(site).parent
    assert refusal_after_a_start(site)
    site.settle()

    site.do(site.last.set(kv_disk_gb=3))
    folder.rename(folder.with_name("away"))

    assert refusal_after_a_start(site)


def test_the_model_that_replaces_it_is_served(site: Site) -> None:
    serve_with_an_adapter(site)
    assert refusal_after_a_start(site)

    site.do(site.last.replace(site.model("b")))

    assert not refusal_after_a_start(site)


def with_a_listing(names: list[str]) -> Path:
    return Path(snapshot_download(REPOSITORY, allow_patterns=names))


def file_by_file(names: list[str]) -> Path:
    return [Path(hf_hub_download(REPOSITORY, name)) for name in names][-1].parent


@pytest.mark.parametrize("site", [1], indirect=True)
@pytest.mark.parametrize(
    ("fetch", "is_down", "left_out", "said"),
    [
        (with_a_listing, True, {}, ""),
        (with_a_listing, True, {ADAPTER: b"{}"}, "someone/m has a LoRA adapter"),
        (file_by_file, False, {}, ""),
        (file_by_file, False, {ADAPTER: b"{}"}, "someone/m has a LoRA adapter"),
        (file_by_file, False, {"chat_template.jinja": b"a"}, "stored without chat_template.jinja"),
        (file_by_file, True, {"chat_template.jinja": b"a"}, "cannot say whether"),
    ],
)
def test_a_model_from_the_hub_is_held_to_its_repositorys_files(
    site: Site,
    hub: Hub,
    fetch: Callable[[list[str]], Path],
    is_down: bool,
    left_out: dict[str, bytes],
    said: str,
) -> None:
    hub.publish((stored := with_template("first")) | left_out)
    site.serve(model=fetch([*stored]))
    as_an_earlier_release_left_it(site)
    hub.is_down = is_down

    refusal = refusal_after_a_start(site)

    assert said in refusal and bool(refusal) == bool(said)
    assert set(hub.downloads) == {*WEIGHTS, "tokenizer_config.json"}


def serve_from_the_hub(site: Site, hub: Hub, left_out: dict[str, bytes]) -> Path:
    """The cache has no listing, as another gateway's would not."""
    hub.publish((stored := with_template("first")) | left_out)
    site.serve(model=(folder := file_by_file([*stored])))
    return folder


@pytest.mark.parametrize("site", [3], indirect=True)
@pytest.mark.parametrize(
    ("is_down", "left_out", "said"),
    [
        (False, {}, ""),
        (True, {}, ""),
        (False, {ADAPTER: b"{}"}, "someone/m has a LoRA adapter"),
        (False, {"chat_template.jinja": b"a"}, "stored without chat_template.jinja"),
    ],
)
def test_a_gateway_with_only_a_copy_asks_the_hub(
    site: Site, hub: Hub, is_down: bool, left_out: dict[str, bytes], said: str
) -> None:
    shutil.rmtree(serve_from_the_hub(site, hub, left_out).parents[1])
    site.boxes, hub.is_down = site.boxes[1:], is_down

    refusal = refusal_after_a_start(site)

    assert said in refusal and bool(refusal) == bool(said)


@pytest.mark.parametrize("site", [3], indirect=True)
@pytest.mark.parametrize("is_copy_first", [False, True])
def test_the_gateway_that_was_given_a_folder_outranks_a_copy_that_has_not_heard_it(
    site: Site, hub: Hub, is_copy_first: bool
) -> None:
    """This release takes a folder whose adapter was left out on purpose."""
    serve_from_the_hub(site, hub, {ADAPTER: b"{}"})

    if is_copy_first:
        vet(site, site.last)
    for box in site.first, site.last:
        asyncio.run(Vetter(box, box.files, print).look_at_records())
    site.gossip()

    assert not refusal_now(site)


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_refusal_for_want_of_the_hub_ends_when_it_answers(
    site: Site, hub: Hub, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(vetting, "ASK_AGAIN_S", 0)
    serve_from_the_hub(site, hub, {})
    as_an_earlier_release_left_it(site)
    vetter, refusals = Vetter(site.first, site.first.files, print), []

    for is_down in True, False:
        hub.is_down = is_down
        asyncio.run(vetter.look_at_records())
        refusals.append(refusal_now(site))

    assert "cannot say whether" in refusals[0] and not refusals[1]


def test_an_8_bit_cache_that_its_biases_would_spoil_is_refused_even_by_a_copy(site: Site) -> None:
    folder = write_random_checkpoint(site.path / "biased", layers=1, model_type="qwen2")
    tensors = load_file(file := folder / "model.safetensors")
    save_file({name: x * (100 if name.endswith("bias") else 1) for name, x in tensors.items()}, file)
    with patch("relay.agent.host.preflight.check_biases"):  # As 0.7 did without.
        site.serve(model=folder, kv_cache_dtype="int8")
    as_an_earlier_release_left_it(site)
    site.boxes = [site.last]

    assert "too large for 8 bits" in refusal_after_a_start(site)


@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_config_that_is_now_refused_stops_the_start_of_a_cluster_with_no_other_model(site: Site) -> None:
    folder = write_random_checkpoint(site.path / "gemma", layers=2, kinds="windowed")
    change_config(folder, rope_scaling=YARN)
    with patch("relay.model.architectures.gemma3._refuse_yarn"):  # As 0.7 did without.
        site.serve(model=folder)
    as_an_earlier_release_left_it(site)

    assert "YaRN in Gemma 3" in refusal_after_a_start(site)
    with pytest.raises(UserError, match="YaRN in Gemma 3"):
        site.start()
