"""Models are replaced, added and removed among random faults, with the real cores, workers and front."""

from functools import partial

import pytest

from relay.control.joining.catalog import Catalog
from relay.control.joining.roster import Roster
from tools.simulator import SimulationError
from tools.simulator.changes.machines import GatewayMachine
from tools.simulator.changes.run import ChangeRun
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
