"""Rings that change their split, and lose more by it than they must."""

from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from relay.agent import startup
from relay.agent.host.state_folder import StateFolder
from relay.agent.serve.command import ServeCommand
from relay.cluster.joining.messages import Layout
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.cluster.roster import Roster
from relay.control.planner.footprint import LEAST_PAGES, DrafterMemory, Footprint
from relay.coordinator.saved_plans import SavedPlans
from relay.model.checkpoint import open_checkpoint
from relay.options import ApiOptions, ComputeOptions, NodeOptions, ServingOptions
from relay.ring.messages import Cost
from relay.system.processes import LOOPBACK, PORT_BLOCKS, Ports
from relay.system.terminal import Notes
from tests.known_issues.marks import known_issue
from tests.simulator.load import cluster, job
from tools.random_model import write_random_checkpoint
from tools.simulator.models import tiny_checkpoint
from tools.simulator.simulation import LAYER_BYTES, PAGE_BYTES

pytestmark = pytest.mark.untimed

MB = 10**6


@known_issue("H3063")
def test_a_gateway_whose_ring_has_shrunk_to_its_own_machine_waits_for_no_other(tmp_path: Path) -> None:
    def expects_others() -> bool:
        with startup.serve(command, ApiOptions(), node, ComputeOptions(), None, Notes(), Mock()) as agent:
            return agent.machine.expects_others

    folder, model = StateFolder(tmp_path / "state"), write_random_checkpoint(tmp_path / "model")
    with closing(Ports()) as ports:
        node_port = ports.reserve(PORT_BLOCKS) + 1
        node = NodeOptions(state_dir=folder.path, advertise=LOOPBACK, node_port=node_port)
        command = ServeCommand(str(model), ServingOptions(), Layout(2, None, (), ports.reserve(), ()))
        expects_others()
        folder.save_roster(folder.roster.merge(Roster({"lost": ""}, removed=frozenset({"lost"}))))
        own, layers = Peer(folder.identity.name, 0, "", ""), open_checkpoint(model).config.layers
        plan = Plan(0, 1, 1, (StageSpec(own, 0, layers, Cost(0, 0)),), LEAST_PAGES)
        SavedPlans(folder.plans).save({id: {0: plan} for id in folder.roster.catalog.current})

        assert not expects_others()


@pytest.mark.long
@pytest.mark.parametrize("drains", [False, pytest.param(True, marks=known_issue("H3064"))])
def test_a_drain_waits_for_a_queued_request_that_only_the_whole_ring_can_hold(drains: bool) -> None:
    pages = LAYER_BYTES // PAGE_BYTES + 14  # That is the KV cache of a ring of three.
    sim = cluster(0.004, spares=0, holds_any_layers=False, pages_of=lambda _: pages, poison=False)
    for _ in range(40):
        sim.submit_job(job(sim.rng, "a", 100, 2), retries=False)
    large = sim.submit_job(job(sim.rng, "a", 250, 2), 0.1, retries=False)
    sim.run_for(1)

    if drains:
        sim.ask_to_drain(sim.stage(2))
    sim.finish()

    assert [reason for _, reason in large.failures] == []


@known_issue("H3064")
def test_a_draft_model_that_does_not_fit_takes_nothing_from_the_cache() -> None:
    alone = Footprint((100 * MB,) * 2, (1000,) * 2)
    beside = alone._replace(drafter=DrafterMemory(130 * MB, after_pages=LEAST_PAGES))

    assert beside.pages_in(200 * MB, range(1)) == alone.pages_in(200 * MB, range(1))


@pytest.mark.long
@pytest.mark.parametrize("is_drained_first", [True, pytest.param(False, marks=known_issue("H3260"))])
def test_a_ring_that_can_do_without_a_stopping_machine_takes_new_requests(is_drained_first: bool) -> None:
    sim = cluster(40e-6, spares=0, checkpoint=tiny_checkpoint(4096), poison=False)
    name, long = sim.stage(2), sim.submit_job(job(sim.rng, "a", 10, 1000))
    sim.run_until(lambda: long.tokens)
    if is_drained_first:
        sim.ask_to_drain(name)
        sim.run_for(5)

    sim.drain(name)
    sim.run_for(25)  # A crash would have cost less.
    new = sim.submit_job(job(sim.rng, "b"), retries=False)
    sim.run_until(new.ended)

    assert [reason for _, reason in new.failures] == []
