"""A whole cluster in one thread: the real workers and gateways, on a virtual clock, network and etcd.

A run is a function of its seed. Only what stands in for the event loop, sockets, the computing thread and
etcd's server is the simulator's own.
"""

from tools.simulator.simulation import Simulation
from tools.simulator.virtual_time import SimulationError

__all__ = ["Simulation", "SimulationError"]
