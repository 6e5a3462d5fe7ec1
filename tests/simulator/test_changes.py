"""Models are replaced, added and removed among random faults, with real coordinators, workers and front."""

import dataclasses
from functools import partial

import pytest

from relay.cluster.catalog import Catalog, Phase
from relay.cluster.roster import Roster
from relay.worker.watchdog import Activity
from tools.simulator import SimulationError
from tools.simulator.changes.machines import GatewayMachine, Machine, WorkerMachine
from tools.simulator.changes.run import MAIN, ChangeRun
from tools.simulator.models import tiny_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@pytest.mark.parametrize("seed", range(24))
def test_no_stream_has_another_models_tokens_and_none_fails_while_its_ring_lives(seed: int) -> None:
    assert ChangeRun(seed).play().requests > 0


def test_a_pool_that_runs_the_wrong_weights_is_caught() -> None:
    run = ChangeRun(0, lambda _: run.models.update(a=run.models["a"]._replace(checkpoint=other)))
    other = tiny_checkpoint(kinds="windowed", layers=2)

    with pytest.raises(SimulationError, match="other tokens"):
        run.play()


class LossAfterTheSwitch(ChangeRun):
    """Its only faults: as each new pool opens, a machine of its only ring loses power."""

    def replaces_next(self) -> bool:
        """A seed's draws depend on timing, and may hold no replacement at all."""
        return super().replaces_next() or not self.faults

    def record(self, gateway: GatewayMachine, change: Catalog, what: str) -> None:
        before, gateway.roster = self.roster.catalog, gateway.roster.merge(Roster(catalog=change))
        for id in before.unconfirmed.keys() - self.roster.catalog.unconfirmed.keys():
            if before.pools[id].lineage == 0:
                [ring] = (plan for plan in self.etcds[id].view.plans.values() if plan.stages)
                [victim] = (each for each in self.workers if each.name == ring.stages[-1].worker.name)
                self.clock.after(0, partial(self.crash, victim, 30, power_loss=True))
                self.faults += 1


@pytest.mark.parametrize("seed", [0, 2, 4])  # With an even one, a run raises if any request fails.
def test_requests_wait_for_a_new_ring_that_loses_a_stage_before_it_has_spares(seed: int) -> None:
    assert LossAfterTheSwitch(seed).play().faults > 0


class SlowSpares(LossAfterTheSwitch):
    """From the first loss on, every worker takes 40 s to restart."""

    def crash(self, machine: Machine, for_s: float, *, power_loss: bool = False) -> None:
        super().crash(machine, 40 if self.faults else for_s, power_loss=power_loss)


@pytest.mark.parametrize("seed", [0, 2, 4])
def test_they_wait_for_spares_that_are_slow_to_restart(seed: int) -> None:
    assert SlowSpares(seed).play().faults > 0


class SlowLoader(WorkerMachine):
    def start(self) -> None:
        super().start()
        if self.pool in self.run.roster.catalog.starting:
            self.engine.stall(100)
            self.engine.task = Activity(0, is_loading=True)


class LossAsTheSparesLeave(ChangeRun):
    """One replacement, which takes longer to load than requests wait. The old ring then loses a stage."""

    def __init__(self, after_s: float) -> None:
        super().__init__(0)
        self._after_s, self.workers = after_s, [SlowLoader(self, each.name) for each in self.workers]

    def _new_pool(self, name: str, lineage: int, phase: Phase = Phase.STARTING) -> Catalog:
        [pool] = (change := super()._new_pool(name, lineage, phase)).pools.values()
        planning = (model := self.models[pool.spec]).planning  # Two stages and three take every machine.
        planning = dataclasses.replace(planning, stages=planning.layers, rings=1)
        self.models[pool.spec] = model._replace(planning=planning)
        return change

    def _change(self) -> None:
        if len(self.models) == 1:
            self.gateways[0].specs.add("b")
            self.record(self.gateways[0], change := self._new_pool(MAIN, 0), "")
            self._until(self._is_at_rest, "the change to end")
            assert self.roster.catalog.current.keys() == change.pools.keys()

    def record(self, gateway: GatewayMachine, change: Catalog, what: str) -> None:
        gateway.roster = gateway.roster.merge(Roster(catalog=change))
        if change.assignments and not self.faults:
            [ring] = self.etcds[next(iter(gateway.roster.catalog.current))].view.plans.values()
            [victim] = (each for each in self.workers if each.name == ring.stages[-1].worker.name)
            self.clock.after(self._after_s, partial(self.crash, victim, 90, power_loss=True))
            self.faults += 1


@pytest.mark.parametrize(
    "after_s", [0, 2, 20], ids=["as they are assigned", "as they restart", "as they load"]
)
def test_no_request_fails_if_the_old_ring_loses_a_stage_when_a_change_has_its_spares(after_s: float) -> None:
    assert LossAsTheSparesLeave(after_s).play().faults == 1
