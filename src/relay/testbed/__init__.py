"""What `relay up` and `relay bench` need. No worker or gateway needs any of it to serve.

cluster/     `relay up`: a cluster of real processes on this machine
emulator/    the proxy that gives its links a `profile`'s delay, bandwidth and loss
wan/         the same with real packets, between network namespaces
traffic/     HTTP clients, their workloads, and the check of what they got
bench/       `relay bench`: speed
"""
