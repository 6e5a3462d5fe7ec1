"""A simulated cluster with a bug, by which one request brings a stage down."""

from functools import partial

from relay.worker.loading import Loaded
from tools.simulator import Simulation
from tools.simulator.simulation import RESTART_S

FATAL_SEED, FATAL_POSITION = 666, 12


class Fragile:
    """Layers with a bug: their process dies, or hangs until it is ended, at one token of one request."""

    def __init__(self, layers, die) -> None:
        self._layers, self._die = layers, die

    def __getattr__(self, name: str):
        return getattr(self._layers, name)

    def sample(self, states, draws):
        if any((draw.sampling.seed, draw.position) == (FATAL_SEED, FATAL_POSITION) for draw in draws):
            self._die()
        return self._layers.sample(states, draws)


def crash_and_restart(sim: Simulation, name: str, *, power_loss: bool = False) -> None:
    if sim.node(name).process.alive:
        sim.crash(name, power_loss=power_loss)
        sim.clock.after(RESTART_S, partial(sim.restart, name))


def fragile_cluster(*, hangs: bool = False, **layout) -> tuple[Simulation, set]:
    """With the set of processes that the bug has killed."""
    dead = set()

    def die() -> None:
        dead.add(process := sim.clock.current)
        process.pause()
        sim.clock.after(0, partial(crash_and_restart, sim, process.name, power_loss=hangs))

    def make_fragile(_: range, loaded: Loaded) -> Loaded:
        return loaded._replace(layers=Fragile(loaded.layers, die))

    sim = Simulation(after_loading=make_fragile, **layout)
    return sim, dead
