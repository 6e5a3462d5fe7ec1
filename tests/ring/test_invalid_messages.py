"""Whatever a stage is told, it objects with a ProtocolError or carries on. Outside input trips no assertion.

Every message that reaches a worker here may have been tampered with, so lies build on real state.
"""

from collections import Counter
from contextlib import suppress

import pytest

from relay.backend.interface import Sampling
from relay.control import wire
from relay.ring.interface import Effect, GatewayId
from relay.ring.messages import Job, ProtocolError
from relay.worker.stage_runner import StageRunner
from tools.chaos.forged_messages import Forger
from tools.simulator import Simulation

LIE_SHARE = 0.1


def deceive(runner: StageRunner, forger: Forger, outcomes: Counter[str]) -> None:
    """Stand on the link into a worker."""
    receive = runner.receive

    def intercept(message: wire.ToStage, source: GatewayId, now_s: float) -> list[Effect]:
        lying = forger.chance.random() < LIE_SHARE
        with suppress(ProtocolError):
            effects = receive(
                wire.decode(wire.encode(forger.tamper(message) if lying else message)), source, now_s
            )
            outcomes["believed"] += lying
            return effects
        outcomes["refused"] += 1
        return []

    runner.receive = intercept


def run_among_liars(seed: int) -> Counter[str]:
    sim, forger, outcomes = (
        Simulation(seed=seed, stages=3, standby=seed % 4 == 0, spares=0),
        Forger(seed, {}),
        Counter(),
    )
    for worker in sim.workers.values():
        deceive(worker.runner, forger, outcomes)
    for number in range(8):
        sampling = Sampling(
            number, temperature=0.1 * number, repetition_penalty=1 + number % 2, logprobs=number % 3 or None
        )
        sim.submit_job(Job("tenant", (1, 2, 3, 4) * (1 + 3 * number), 60, sampling), after_s=0.2 * number)
    sim.run_for(4)
    return outcomes


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("seed", range(20))
def test_a_tampered_message_crashes_no_stage(seed: int) -> None:
    assert run_among_liars(seed)["believed"]
