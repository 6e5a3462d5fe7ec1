"""A whole cluster of real processes on this machine.

`relay up` is the `supervisor`: it runs a real agent for each machine of the `layout`, with
the link emulator between them, and `fault_server` carries out `relay fault`. Tests, benchmarks and fault runs
start one through `local`.
"""
