"""A gateway that is slow, or cut off from the others, costs its clients more than it should."""

import asyncio
import dataclasses
import os
import threading
from functools import partial, partialmethod
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from starlette.datastructures import Headers

from relay.agent.host.state_folder import StateFolder
from relay.agent.pools import following
from relay.cluster.catalog import Catalog, Phase
from relay.cluster.joining.messages import ClusterUpdate, Duties, PoolDuty
from relay.coordinator.rings import Rings
from relay.front.reply.receipts import Receipt
from relay.placement.timing import Timing
from tests.control.pool_world import FIRST, TICK_S, World, needs
from tests.known_issues.marks import known_issue
from tests.simulator.load import cluster, job
from tools.simulator import nodes
from tools.simulator.changes import machines
from tools.simulator.changes import run as changes

pytestmark = pytest.mark.untimed


@known_issue("H3044")
def test_an_agent_syncs_no_file_on_the_loop_that_carries_etcds_calls(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    syncing, files = set[threading.Thread](), Mock(replicas={"spec": Mock()}, unannounced=set())
    files.look_for_new_drafters = AsyncMock()
    monkeypatch.setattr(os, "fsync", lambda _: syncing.add(threading.current_thread()))
    monkeypatch.setattr(following, "ControlServers", Mock())
    follower = following.Follower(StateFolder(tmp_path), files, Mock(), Mock())
    duties = Duties(pools=(PoolDuty("pool", "spec", ("model",)),))

    async def follow() -> None:
        follower.on_update(ClusterUpdate([], [], None, duties), 0)
        async with asyncio.TaskGroup() as tasks:
            running = tasks.create_task(follower.run())
            await follower.has_configured.wait()
            running.cancel()

    asyncio.run(follow())

    assert threading.current_thread() not in syncing


@pytest.mark.parametrize("is_cut_off", [False, pytest.param(True, marks=known_issue("H3046"))])
def test_a_replacement_waits_for_the_streams_of_a_gateway_that_reaches_only_the_workers(
    is_cut_off: bool,
) -> None:
    world = World(0, [2] * 4, needs(2, rings=1))
    gateway = world.gateways["g-2"]
    if is_cut_off:  # So its coordinator's lease in etcd has lapsed too.
        gateway.deaf_until_s, gateway.coordinator = float("inf"), None

    pool = world.ask("g-0", "b", needs(2))
    while world.catalog.pools[pool].phase is Phase.STARTING:
        world.run_for(TICK_S)
    gateway.streams.append((FIRST.id, world.now_s + 40))
    world.run_for(35)
    gateway.deaf_until_s, gateway.coordinator = 0, 0
    world.run_for(120)

    assert (world.cut, list(world.catalog.live)) == (0, [pool])


@pytest.mark.long
@pytest.mark.parametrize("check_s", [0, pytest.param(5, marks=known_issue("T3027"))])
def test_a_queued_stream_has_its_status_in_time_though_its_rate_limiter_was_slow(
    monkeypatch: pytest.MonkeyPatch, check_s: float
) -> None:
    monkeypatch.setattr(nodes._Unmetered, "check_limits", lambda _: asyncio.sleep(check_s))
    sim = cluster(0.02, front_count=1, poison=False)
    front = sim.fronts["front-0"]

    opening = [front.process.loop.create_task(front.start(job(sim.rng, "a", 100, 4), [])) for _ in range(40)]
    sim.run_for(Timing().headers_s + 1)

    assert all(each.done() and not each.exception() for each in opening)


@pytest.mark.long
@pytest.mark.parametrize("away_s", [0, pytest.param(90, marks=known_issue("H2260"))])
def test_a_request_that_a_front_refuses_while_it_has_no_coordinator_leaves_a_record(
    monkeypatch: pytest.MonkeyPatch, away_s: float
) -> None:
    monkeypatch.setattr(nodes.OpenAuthorizer, "on_report", on_report := AsyncMock())
    sim = cluster(stages=1, spares=0, front_count=1)
    front = sim.fronts["front-0"]
    sim.crash("gateway-0")
    sim.clock.after(away_s, partial(sim.restart, "gateway-0"))
    sim.run_for(20)

    (receipt := Receipt(Headers(), front)).status = 503
    front.process.loop.call_soon(receipt.close, "/v1/completions")
    sim.run_for(away_s + 30)

    assert on_report.called


class OnlyRing(changes.ChangeRun):
    """Each model needs both machines, so the only ring pauses for every replacement."""

    def _new_pool(self, name: str, lineage: int, phase: Phase = Phase.STARTING) -> Catalog:
        [(id, pool)] = super()._new_pool(name, lineage, phase).pools.items()
        model = self.models[pool.spec]
        self.models[pool.spec] = model._replace(planning=dataclasses.replace(model.planning, stages=2))
        return Catalog({id: replace(pool, may_interrupt=True)})

    def replaces_next(self) -> bool:
        return True


@pytest.mark.long
@known_issue("D3048")
def test_a_replacement_on_the_only_ring_asks_for_no_more_machines(monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in {"WORKERS": 2, "CHANGES": 1, "FAULT_CHANCE": 0}.items():
        monkeypatch.setattr(changes, name, value)
    has_fetched = partialmethod(machines.Machine._member, fetched_spec="b")
    monkeypatch.setattr(machines.WorkerMachine, "_member", has_fetched)
    run, opened, told = OnlyRing(0), list[Rings](), set[str]()
    monkeypatch.setattr(machines, "Rings", lambda *given: opened.append(Rings(*given)) or opened[-1])

    def listen() -> None:
        if len(run.models) > 1:
            told.update(str(each.problem) for each in opened if each.is_named)
        run.clock.after(0.5, listen)

    run.clock.after(0, listen)
    run.play()

    assert [each for each in told if "more machine" in each] == []
