"""A simulated cluster of several cells, of which one is to be struck."""

from random import Random

from relay.backend.interface import Sampling
from relay.placement.affinity import by_weight, conversation_of
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.nodes import cell_of

STRUCK = "cell1"


def cluster(**options) -> Simulation:
    layout = {"cells": 3, "stages": 2, "spares": 0, "gateway_count": 2, "front_count": 2}
    return Simulation(**layout | {"speculation": SpeculationConfig("off"), "poison": False} | options)


def job_of(number: int, prompt_tokens: int = 8, max_tokens: int = 40) -> Job:
    return Job("a", tuple(Random(number).choices(range(32), k=prompt_tokens)), max_tokens, Sampling(number))


def home_of(sim: Simulation, job: Job) -> str:
    return by_weight(conversation_of(job), dict.fromkeys(sim.etcds, 1))[0]


def strike(sim: Simulation, names, cell: str = STRUCK, *, power_loss: bool) -> None:
    for name in names:
        if cell_of(name) == cell and name not in sim.fronts:
            sim.crash(name, power_loss=power_loss)


def speed(stream: Stream, from_s: float, for_s: float) -> float:
    return sum(from_s <= at_s < from_s + for_s for at_s in stream.arrivals_s) / for_s
