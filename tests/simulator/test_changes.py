"""Models are replaced, added and removed among random faults, with the real cores, workers and front."""

import pytest

from tools.simulator import SimulationError
from tools.simulator.changes.run import ChangeRun
from tools.simulator.models import tiny_checkpoint

pytestmark = [pytest.mark.long, pytest.mark.untimed]


@pytest.mark.parametrize("seed", range(12))
def test_no_stream_has_another_models_tokens_and_none_fails_while_its_ring_lives(seed: int) -> None:
    assert ChangeRun(seed).play().requests > 0


def test_a_pool_that_runs_the_wrong_weights_is_caught() -> None:
    run = ChangeRun(0, lambda _: run.models.update(a=run.models["a"]._replace(checkpoint=other)))
    other = tiny_checkpoint(kinds="windowed", layers=2)

    with pytest.raises(SimulationError, match="other tokens"):
        run.play()
