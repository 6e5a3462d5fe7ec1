"""A whole cluster of real processes on this machine.

`relay up` is the `supervisor`: it keeps a `service` running for each process of the `layout`, with `etcd` and
the link emulator beside them, and `fault_server` carries out `relay fault`. Tests, benchmarks and fault runs
start one through `local`, or start real `relay serve` and `relay join` commands through `machines`.
"""
