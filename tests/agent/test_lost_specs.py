"""A spec that no gateway has is made again, if need be of the files that a worker hands back."""

import asyncio
import shutil
from itertools import count

import pytest
from msgspec.structs import replace

from relay.agent.pools.lost_specs import LostSpecs
from relay.cluster.joining.messages import HandedBack
from tests.agent.operations import Site, add_unused_shard, write_template
from tests.agent.operations import site as site

pytestmark = [pytest.mark.untimed, pytest.mark.parametrize("site", [1], indirect=True)]


def lose_the_spec(site: Site) -> tuple[LostSpecs, HandedBack]:
    """By a restore, after its files were edited. The gateway has searched once."""
    site.serve()
    box = site.first
    backup, template = box.back_up(), write_template(site.path / "t.jinja", "one")
    site.do(box.replace(site.model("b"), chat_template=template))
    write_template(template, "two")
    (site.model("b") / "config.json").write_text("{}")
    box.restore(backup)
    site.gossip()
    look(lost := LostSpecs(box.folder, box, box.files), 0, 50)
    return lost, *site.on_workers.values()


def look(lost: LostSpecs, *times_s: float) -> None:
    for now_s in times_s:
        asyncio.run(lost.look(lambda now_s=now_s: now_s))


def test_a_restored_gateway_serves_a_model_whose_files_have_since_been_edited(site: Site) -> None:
    lost, handed = lose_the_spec(site)

    lost.take(*lost.asked_for, handed)
    look(lost, 50)

    assert (site.state["model"], site.state["chat_template"]) == ("b", "one")
    assert not lost.asked_for


def test_no_weights_are_handed_back_though_no_layer_reads_them(site: Site) -> None:
    """A real shard is far more than a gateway takes from a worker."""
    shard = add_unused_shard(site.model("b"))
    lost, handed = lose_the_spec(site)

    lost.take(*lost.asked_for, handed)
    look(lost, 50)

    assert site.state["model"] == "b" and shard.read_bytes() not in handed.contents.values()


def test_a_worker_cannot_hand_back_other_files(site: Site) -> None:
    lost, handed = lose_the_spec(site)
    spec, template, other = handed.spec, "chat_template/t.jinja", "model/b/config.json"
    contents = handed.contents | {template: handed.contents[other]}

    for forged in spec, replace(spec, files=spec.files | {template: spec.files[other]}):
        with pytest.raises(ValueError, match="not the files"):
            lost.take(spec.id, HandedBack(forged, contents))

    assert lost.asked_for == (spec.id,)


def test_nor_choose_what_the_id_does_not_cover(site: Site) -> None:
    lost, handed = lose_the_spec(site)
    spec = handed.spec
    forged = replace(spec, digests={}, drafter="model/secret", layout=replace(spec.layout, etcd=("x",)))

    lost.take(spec.id, replace(handed, spec=replace(forged, stamp=2**60)))
    look(lost, 50)

    assert site.first.replica.spec == replace(spec, stamp=1)


def test_a_search_that_takes_long_is_seldom_repeated(site: Site) -> None:
    lost, handed = lose_the_spec(site)
    aside = (site.model("b") / "model.safetensors").rename(site.path / "model.safetensors")
    lost.take(handed.spec.id, handed)
    asyncio.run(lost.look(count(100, 10).__next__))
    shutil.move(aside, site.model("b"))

    look(lost, 200)
    assert not site.first.files.replicas
    look(lost, 1000)
    assert site.state["model"] == "b"
