"""A `resume` goes to the pool that its stream began on, for as long as that has any machine."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.control.node_config import NodeConfig, NodeConfigFile, PoolConfig
from relay.front.body.addressee import Addressee
from relay.front.models.registry import Models
from relay.front.streams.coordinator_table import Home, Spec
from relay.front.streams.dispatcher import Front
from relay.front.streams.pending_requests import HeldStream
from relay.gateway.protocol.messages import Standing
from relay.gateway.protocol.timing import FrontTiming
from relay.ring.messages import Job


@pytest.mark.parametrize(("machines", "chosen"), [(1, "old"), (0, "new")])
def test_otherwise_the_next_model_answers_it_at_once(tmp_path, machines: int, chosen: str) -> None:
    pools = PoolConfig("old", "old", machines=machines), PoolConfig("new", "new", ("main",))
    (node_config := NodeConfigFile(tmp_path / "orders.json")).write(NodeConfig(pools=pools, names=("main",)))
    models = Models(node_config, Mock(), Mock(), Mock())
    for each in "old", "new":
        facts = SimpleNamespace(system_fingerprint=each)
        models._open[each] = SimpleNamespace(spec=Spec(each, 1, is_settled=True), facts=facts)
    models._look()

    assert asyncio.run(models.choose(Addressee("main", "old"))).spec.fingerprint == chosen


@pytest.mark.parametrize(
    ("up", "new_context", "chosen"),
    [({"old"}, 64, "old"), ({"old", "new"}, 64, "new"), (set(), 64, "new"), ({"old", "new"}, 32, "old")],
)
def test_of_two_that_give_the_same_tokens_it_goes_to_one_that_serves_the_longest_context(
    tmp_path, up: set[str], new_context: int, chosen: str
) -> None:
    pools = PoolConfig("old", "old"), PoolConfig("new", "new", ("main",))
    (node_config := NodeConfigFile(tmp_path / "orders.json")).write(NodeConfig(pools=pools, names=("main",)))
    models = Models(node_config, Mock(), Mock(is_up=lambda spec: spec.pool in up), Mock())
    facts = SimpleNamespace(system_fingerprint="same")
    for pool, context in ("old", 64), ("new", new_context):
        admissions = SimpleNamespace(context=context)
        models._open[pool] = SimpleNamespace(spec=Mock(pool=pool), facts=facts, admissions=admissions)
    models._look()

    assert asyncio.run(models.choose(Addressee("main", "same"))).spec.pool == chosen


@pytest.mark.parametrize(
    ("room_slots", "old_slots", "is_kept"),
    [(48, (64,), True), (48, (), True), (32, (64,), False), (48, (32,), False)],
)
def test_a_retiring_pool_is_kept_for_a_stream_that_will_outgrow_the_next(
    room_slots: int, old_slots: tuple[int, ...], is_kept: bool
) -> None:
    front, specs = Front(Home(FrontTiming())), {each: Spec("weights=a", 2**31) for each in ("old", "new")}
    old, new = (PoolConfig(each, each, ("main",), ("coordinator",), 2) for each in specs)
    front.table.follow([old], specs, 0)
    front.table.follow([replace(old, names=()), new], specs, 0)
    front.tick(0)
    for pool, slots in ("old", old_slots), ("new", (32,)):
        front.receive(
            front.table.cells[pool].coordinators["coordinator"], [Standing("weights=a", cache_slots=slots)], 0
        )
    job = Job("tenant", (1, 2), room_slots - 2, Sampling(0))

    front.open(stream := HeldStream((), job, [], since_s=0, spec=specs["old"], room_slots=room_slots), 0)

    assert stream.cell is front.table.cells["new"]
    assert front.has_streams_for(front.table.cells["old"]) == is_kept
