"""What tries to break Relay. It is not in the wheel: run `python -m tools` from the repository's root.

simulator/   `simulate`: the same nodes in one thread and in virtual time, from a seed
chaos/       `chaos`: faults under load, on real processes
attacks/     `attack`: a hostile tenant
scale/       `scale`: hundreds of machines on this one, with hollow workers
machines.py  real `relay serve` and `relay join` commands on loopback, for tests

`certificates` issues one to a node that has no agent.
"""
