"""A whole cluster in one thread: the production state machines on a fake clock, network and etcd.

A run is a function of its seed. Only what stands in for sockets, threads and etcd is the simulator's own.
"""

from relay.testbed.simulator.simulation import Simulation
from relay.testbed.simulator.world import SimulationError

__all__ = ["Simulation", "SimulationError"]
