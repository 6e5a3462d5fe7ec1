"""Everything that tests or measures Relay. No worker or gateway needs any of it to serve.

cluster/     `relay up`: a cluster of real processes on this machine
emulator/    the proxy that gives its links a `profile`'s delay, bandwidth and loss
wan/         the same with real packets, between network namespaces
traffic/     HTTP clients, their workloads, and the check of what they got
bench/       `relay bench`: speed
chaos/       `relay chaos`: faults under load
attacks/     `relay attack`: a hostile tenant
simulator/   `relay simulate`: the same nodes in one thread and in virtual time, from a seed
"""
