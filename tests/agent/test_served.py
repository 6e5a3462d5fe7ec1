"""What a start of `relay serve` changes, and what it leaves as a command chose."""

import json
import math
import shutil
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from relay.cluster.catalog import Phase
from relay.control.changes.commands import NameModel, ServeModel
from relay.errors import UserError
from tests.agent.operations import NAME, Site, add_unused_shard, write_template
from tests.agent.operations import site as site
from tests.model.checkpoints import CONVERTED, random_model
from tests.model.gguf_writer import PLAIN_TOKENIZER, copy_gguf, write_gguf

pytestmark = pytest.mark.untimed
on_one_gateway = pytest.mark.parametrize("site", [1], indirect=True)


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize("loss", ["old disk", "empty roster"])
def test_a_disk_that_forgets_undoes_no_command(site: Site, loss: str, is_cut_off: bool) -> None:
    site.serve()
    backup = site.first.back_up()
    site.serve(kv_disk_gb=5.0, max_queue_s=20.0)
    site.do(site.last.replace(site.model("b")))
    chosen = site.do(site.last.set(max_queue_s=10, kv_disk_gb=3))
    if loss == "old disk":
        site.first.restore(backup)
    else:
        site.first.folder.roster_file.write_bytes(b"")

    assert site.serve(is_cut_off=is_cut_off) == chosen == site.serve()
    assert (chosen["model"], chosen["max_queue_s"], chosen["kv_disk_gb"]) == ("b", 10, 3)


def test_nor_does_any_reboot_after_a_machine_is_rolled_back_with_its_flags(site: Site) -> None:
    site.serve()
    snapshot = site.first.back_up()
    site.serve(max_queue_s=20.0, model=site.model("b"))
    site.do(site.last.replace(site.model("c")))
    chosen = site.do(site.last.set(max_queue_s=10))
    site.first.restore(snapshot)

    assert site.serve(max_queue_s=300.0, model=site.model("a")) == site.serve() == chosen


def test_nor_does_a_flag_of_infinity(site: Site) -> None:
    site.serve(max_queue_s=math.inf)
    site.do(site.last.set(max_queue_s=10))

    assert site.serve()["max_queue_s"] == 10 and "--max-queue-s=10 holds" in site.said


def test_a_changed_flag_sets_only_itself_and_the_overruled_are_named(site: Site) -> None:
    site.serve(kv_disk_gb=5.0)
    site.do(site.last.replace(site.model("b")))
    chosen = site.do(site.last.set(kv_disk_gb=0))

    assert site.serve(speculation="off") == chosen | {"speculation": "off"}
    assert "--kv-disk-gb=0 holds" in site.said and "not with this MODEL" in site.said


def test_with_no_command_the_flags_hold_though_they_have_been_seen(site: Site) -> None:
    first = site.serve()
    assert site.serve(model=site.model("b"), kv_disk_gb=5.0, stall_s=9.0) != first

    assert site.serve(model=site.model("a"), kv_disk_gb=20.0, stall_s=60.0) == first


def test_an_edited_template_is_served_from_the_next_start_and_sets_nothing_else(site: Site) -> None:
    site.serve(chat_template=(template := write_template(site.path / "t.jinja", "one")))
    chosen = site.do(site.last.set(kv_disk_gb=0, speculation="off"))

    write_template(template, "two")

    assert site.state == chosen
    assert site.serve() == chosen | {"chat_template": "two"}


def test_a_template_that_a_command_chose_stays_as_it_was_then(site: Site) -> None:
    site.serve()
    template = write_template(site.path / "t.jinja", "one")
    site.do(site.first.replace(site.model("a"), chat_template=template))

    write_template(template, "two")

    assert site.serve()["chat_template"] == "one"


def test_a_reboot_serves_though_the_template_has_been_spoilt(site: Site) -> None:
    before = site.serve(chat_template=(template := write_template(site.path / "t.jinja", "one")))
    template.unlink()

    assert site.serve() == before and str(template) in site.said


def test_a_new_flag_that_is_wrong_stops_the_start(site: Site) -> None:
    site.serve()

    with pytest.raises(UserError, match="check --chat-template"):
        site.serve(chat_template=site.path / "mistyped.jinja")


def test_a_replaced_model_may_be_deleted_with_its_template_even_if_a_backup_names_it(site: Site) -> None:
    site.serve(chat_template=write_template(site.model("a") / "t.jinja", "one"))
    backups = [box.back_up() for box in site.boxes]
    chosen = site.do(site.first.replace(site.model("b")))
    shutil.rmtree(site.model("a"))
    assert site.serve() == chosen

    for box, backup in zip(site.boxes, backups, strict=True):
        box.restore(backup)

    assert site.serve() == chosen


def test_so_may_one_that_drafts_for_its_replacement(site: Site) -> None:
    site.serve(stages=2)
    backups = [box.back_up() for box in site.boxes]
    for box in site.boxes[1:]:
        box.is_up = False
    chosen = site.do(site.first.replace(site.model("b"), draft_model=site.model("a")))
    shutil.rmtree(site.model("a"))
    for box in site.boxes[1:]:
        box.power_on()

    assert site.serve() == chosen
    assert site.do(site.first.set(kv_disk_gb=1)) == chosen | {"kv_disk_gb": 1}
    for box, backup in zip(site.boxes, backups, strict=True):
        box.restore(backup)
    assert site.serve() == chosen | {"kv_disk_gb": 1}


def test_a_reboot_leaves_a_change_that_is_under_way(site: Site) -> None:
    site.serve()
    site.begin(site.last.replace(site.model("b")))

    assert site.serve()["model"] == "b"


def test_a_change_by_flags_that_was_cancelled_is_not_asked_for_again(site: Site) -> None:
    before = site.serve()
    site.start(model=site.model("b"), kv_disk_gb=1.0)

    assert site.do(site.last.cancel()) == site.serve() == before


def test_the_earlier_command_withdraws_a_change(site: Site) -> None:
    before = site.serve()
    site.start(kv_disk_gb=1.0)

    assert site.serve(kv_disk_gb=20.0) == before and len(site.encrypted.catalog.pools) == 2


def test_a_model_that_was_removed_stays_so_until_another_is_named(site: Site) -> None:
    site.serve()
    site.do(site.last.models.add(ServeModel(name="small", model=str(site.model("b")), wait=False)))
    site.do(site.last.models.remove(NameModel(name=NAME, wait=False)))

    site.serve(speculation="off")
    assert [pool.names for pool in site.encrypted.catalog.current.values()] == [("small",)]
    site.serve(model=site.model("c"))
    assert [pool.names for pool in site.encrypted.catalog.current.values()] == [("small",), (NAME,)]


@on_one_gateway
def test_there_is_a_way_back_from_a_model_that_is_lost(site: Site) -> None:
    site.serve()
    site.do(site.first.replace(lost := site.model("b")))
    shutil.rmtree(lost)
    with pytest.raises(UserError, match=f"{lost}, which has changed or gone"):
        site.serve()

    site.first.folder.serve_command.unlink()

    assert site.serve()["model"] == "a"


@on_one_gateway
@pytest.mark.parametrize("respelt", ["{}/", "model-a/a", "link/a"])
def test_another_spelling_of_the_same_place_is_no_new_model(
    site: Site, respelt: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(site.model("a").parent)
    site.serve(model="a", chat_template=(template := write_template(Path("t.jinja"), "one")))
    chosen, template = site.do(site.first.replace(site.model("b"))), template.absolute()
    monkeypatch.chdir(site.path)
    Path("link").symlink_to("model-a")

    assert site.serve(model=respelt.format(site.model("a")), chat_template=template) == chosen


@on_one_gateway
def test_a_new_model_that_is_withdrawn_takes_its_flags_with_it(site: Site) -> None:
    site.serve()
    template = write_template(site.path / "t.jinja", "one")
    chosen = site.do(site.first.replace(site.model("b"), chat_template=template))
    site.start(model=site.model("c"))

    assert site.serve(model=site.model("a")) == chosen


def add_small(site: Site) -> None:
    site.do(site.last.models.add(ServeModel(name="small", model=str(site.model("b")), wait=False)))


def forget_notes(site: Site) -> None:
    """Relay 0.5 made none."""
    catalog = site.encrypted.catalog
    site.encrypted = replace(
        site.encrypted, catalog=replace(catalog, settings=replace(catalog.settings, notes={}))
    )
    site.first.folder.save_roster(site.encrypted)
    site.first.power_on()


@on_one_gateway
@pytest.mark.parametrize("release", ["0.5", "this"])
def test_a_model_stays_removed_though_it_had_moved(site: Site, release: str) -> None:
    site.serve()
    site.serve(model=shutil.copytree(site.model("a"), site.path / "new-disk" / "a"))
    first = site.encrypted.catalog.current
    add_small(site)
    if release == "0.5":
        site.gossip(site.encrypted.catalog.advance(first, Phase.REMOVED))
        forget_notes(site)
    else:
        site.do(site.last.models.remove(NameModel(name=NAME, wait=False)))

    site.serve(speculation="off")

    assert [pool.names for pool in site.encrypted.catalog.current.values()] == [("small",)]
    assert "--speculation" in site.said


@on_one_gateway
def test_a_replacement_under_0_5_holds_though_a_setting_followed(site: Site) -> None:
    site.serve()
    site.do(site.first.replace(site.model("b")))
    forget_notes(site)
    chosen = site.do(site.first.set(kv_disk_gb=3))

    assert site.serve() == chosen


@on_one_gateway
def test_a_model_that_is_lost_does_not_stop_another(site: Site) -> None:
    site.serve()
    add_small(site)
    (site.model("a") / "model.safetensors").unlink()

    assert site.start() and "relay model remove" in site.said


BETA = "deepseek2.rope.scaling.yarn_beta_fast"


def serve_an_early_gguf_file(site: Site, *, has_another: bool = False) -> None:
    """As Relay 0.6 did."""
    changes = PLAIN_TOKENIZER | {"tokenizer.ggml.pre": "kimi-k2", BETA: None}
    early = copy_gguf(CONVERTED / "deepseek_v3.gguf", site.path / "early.gguf", changes)
    with patch("relay.model.gguf.file.refuse_missing"):
        site.serve(model=early)
        if has_another:
            add_small(site)


@on_one_gateway
def test_once_its_fields_are_supplied_the_pool_that_lacks_them_gives_up_its_machines(site: Site) -> None:
    serve_an_early_gguf_file(site)
    (before,) = site.encrypted.catalog.live
    (site.path / "early.fields.json").write_text(json.dumps({BETA: 1}))

    assert site.start()

    (after,) = site.encrypted.catalog.live.values()
    assert after.id != before and after.phase is Phase.OPEN


@on_one_gateway
@pytest.mark.parametrize("has_another", [False, True])
def test_an_early_gguf_file_that_0_6_served_stops_the_start_only_if_there_is_no_other_model(
    site: Site, has_another: bool
) -> None:
    serve_an_early_gguf_file(site, has_another=has_another)

    if has_another:
        assert site.start() and "Only the other models" in site.said and "early.fields.json" in site.said
    else:
        with pytest.raises(UserError, match=r"early\.fields\.json"):
            site.start()


@pytest.mark.parametrize("site", [3], indirect=True)
def test_weights_that_are_damaged_do_not_replace_the_other_gateways_copies(site: Site) -> None:
    before, pools = site.serve(), site.encrypted.catalog.pools
    weights = site.model("a") / "model.safetensors"
    weights.write_bytes(weights.read_bytes()[:-64] + bytes(64))

    assert site.serve() == site.serve() == before and site.encrypted.catalog.pools == pools
    assert "relay model replace" in site.said and site.first.replica.is_intact()


@on_one_gateway
def test_what_no_command_can_give_moves_with_its_model_or_is_named(site: Site) -> None:
    site.serve(override_generation_config=(override := '{"temperature": 0}'))

    site.do(site.first.replace(shutil.copytree(site.model("a"), site.path / "new-disk" / "a")))
    assert site.first.replica.serving.override_generation_config == override

    [answer] = site.begin(site.first.replace(site.model("b")))
    assert "--override-generation-config" in " ".join(answer.notes)


@on_one_gateway
@pytest.mark.parametrize("end", [Phase.OPEN, Phase.CANCELLED])
def test_a_replacement_inherits_settings_only_once_they_are_confirmed(site: Site, end: Phase) -> None:
    before, settings = site.serve(), {"max_queue_s": 7, "kv_disk_gb": 3}
    site.begin(site.first.set(**settings))
    site.gossip(site.encrypted.catalog.advance(ids := [*site.encrypted.catalog.starting], Phase.SWITCHING))

    async def decide() -> None:
        site.gossip(site.encrypted.catalog.advance(ids, end))

    site.begin(site.first.replace(site.model("b")), decide())

    assert site.settle() == before | {"model": "b"} | (settings if end is Phase.OPEN else {})


@on_one_gateway
def test_a_restore_does_not_take_that_way_back(site: Site) -> None:
    site.serve()
    backup = site.first.back_up()
    site.serve(model=site.model("b"))
    site.do(site.first.replace(lost := site.model("c")))
    shutil.rmtree(lost)

    site.first.restore(backup)

    with pytest.raises(UserError, match=f"{lost}, which has changed or gone"):
        site.serve()


@on_one_gateway
def test_a_replacement_that_is_lost_before_it_is_confirmed_stops_no_reboot(site: Site) -> None:
    site.serve()
    site.do(site.first.replace(site.model("b")))
    site.begin(site.first.replace(site.model("c")))
    site.gossip(site.encrypted.catalog.advance(site.encrypted.catalog.starting, Phase.SWITCHING))

    shutil.rmtree(site.model("c"))

    site.start()

    assert site.do(site.first.cancel())["model"] == "b"


@on_one_gateway
def test_an_added_model_that_the_flags_then_name_is_theirs(site: Site) -> None:
    site.serve()
    add_small(site)
    site.do(site.last.models.remove(NameModel(name=NAME, wait=False)))
    site.serve(model=site.model("b"), served_model_name="small")
    chosen = site.do(
        site.last.models.replace(ServeModel(name="small", model=str(site.model("c")), wait=False))
    )
    shutil.rmtree(site.model("b"))

    assert site.serve(speculation="off") == chosen | {"speculation": "off"}


@on_one_gateway
def test_a_lone_machine_keeps_its_model_until_there_are_machines_for_the_next(site: Site) -> None:
    site.serve()
    chosen = site.do(site.first.replace(site.model("b")))
    site.encrypted = replace(site.encrypted, machines={site.first.name: ""})
    site.first.folder.save_roster(site.encrypted)

    site.start(model=site.model("c"), stages=2)

    assert site.serve(model=site.model("a"), stages=1) == chosen


def test_a_restore_needs_no_draft_model_though_a_flag_has_changed_since_the_backup(site: Site) -> None:
    site.serve(stages=2, draft_model=site.model("b"))
    backup, before = site.first.back_up(), site.serve(kv_disk_gb=3.0)
    shutil.rmtree(site.model("b"))

    site.first.restore(backup)

    assert site.serve() == before


@on_one_gateway
def test_flags_go_to_the_model_that_they_name_though_another_was_named_between(site: Site) -> None:
    site.serve()
    add_small(site)
    site.serve(model=site.model("b"), served_model_name="small")
    template = write_template(site.path / "t.jinja", "one")

    assert site.serve(model=site.model("a"), served_model_name=NAME, chat_template=template)["chat_template"]
    assert site.serve(model=site.model("c"), served_model_name=None)["model"] == "c"


@pytest.mark.parametrize("site", [3], indirect=True)
def test_damaged_weights_do_not_spread_from_an_old_disk_either(site: Site) -> None:
    site.serve()
    backup = site.first.back_up()
    site.do(site.last.set(kv_disk_gb=3))
    pools, weights = site.encrypted.catalog.pools, site.model("a") / "model.safetensors"
    weights.write_bytes(weights.read_bytes()[:-64] + bytes(64))
    site.first.restore(backup)

    site.serve(kv_disk_gb=5.0)

    assert site.encrypted.catalog.pools == pools and site.first.replica.is_intact()
    assert "--kv-disk-gb" in site.said


@pytest.mark.parametrize("site", [3], indirect=True)
@pytest.mark.parametrize("split", [{}, {"parts": 2, "small_first_shard": True}])
def test_a_damaged_header_of_a_gguf_file_does_not_spread(site: Site, split: dict) -> None:
    write_gguf(site.path / "small.gguf", random_model("llama"), fields=PLAIN_TOKENIZER, **split)
    site.serve(model=(file := min(site.path.glob("small*.gguf"))))
    pools, content, field = site.encrypted.catalog.pools, bytearray(file.read_bytes()), b"rope.freq_base"
    content[content.index(field) + len(field) + 7] ^= 4
    file.write_bytes(content)

    site.serve()

    assert site.encrypted.catalog.pools == pools and "may be damaged" in site.said


@pytest.mark.parametrize("site", [3], indirect=True)
def test_a_damaged_shard_that_no_layer_reads_does_not_spread(site: Site) -> None:
    shard = add_unused_shard(site.model("a"))
    site.serve()
    pools = site.encrypted.catalog.pools
    shard.write_bytes(shard.read_bytes()[:-64] + bytes(64))

    site.serve()

    assert site.encrypted.catalog.pools == pools and "may be damaged" in site.said


@pytest.mark.parametrize("site", [3], indirect=True)
def test_a_new_flag_does_not_spread_damaged_weights_that_a_command_chose(site: Site) -> None:
    site.serve()
    site.do(site.first.replace(site.model("b")))
    pools, weights = site.encrypted.catalog.pools, site.model("b") / "model.safetensors"
    weights.write_bytes(weights.read_bytes()[:-64] + bytes(64))

    site.serve(kv_disk_gb=5.0)

    assert site.encrypted.catalog.pools == pools and "may be damaged" in site.said


@pytest.mark.parametrize("site", [3], indirect=True)
@pytest.mark.parametrize("model", ["a", "b"], ids=["its own copy", "a fetched copy"])
def test_nor_those_that_a_command_chose_on_another_gateway(site: Site, model: str) -> None:
    site.serve()
    there = shutil.copytree(site.model(model), site.path / "there" / model)
    site.do(site.last.models.replace(ServeModel(name=NAME, model=str(there), max_model_len=64, wait=False)))
    pools, weights = site.encrypted.catalog.pools, site.first.replica.path(f"model/{model}/model.safetensors")
    weights.write_bytes(weights.read_bytes()[:-64] + bytes(64))

    site.start(kv_disk_gb=5.0)

    assert site.encrypted.catalog.pools == pools and "may be damaged" in site.said


@on_one_gateway
def test_a_flag_that_moved_with_its_model_can_still_be_left_out(site: Site) -> None:
    site.serve()
    site.serve(override_generation_config='{"temperature": 0}')
    site.do(site.first.replace(site.model("a")))

    site.serve(override_generation_config=None)

    assert site.first.replica.serving.override_generation_config is None


@on_one_gateway
def test_a_lone_machine_keeps_a_commands_model_that_a_flag_has_added_to(site: Site) -> None:
    site.serve()
    site.do(site.first.replace(site.model("b")))
    chosen = site.serve(kv_disk_gb=3.0)
    site.encrypted = replace(site.encrypted, machines={site.first.name: ""})
    site.first.folder.save_roster(site.encrypted)

    site.start(model=site.model("c"))

    assert site.serve(model=site.model("a")) == chosen


@on_one_gateway
def test_a_model_is_new_though_a_link_that_was_served_now_leads_to_it(site: Site) -> None:
    (link := site.path / "current").symlink_to(site.model("a"))
    site.serve(model=link)
    chosen = site.do(site.first.replace(site.model("b")))
    link.unlink()
    link.symlink_to(site.model("c"))

    assert site.serve() == chosen and site.serve(model=site.model("c"))["model"] == "c"
