"""The local cluster, link emulator, simulator, fault runs and benchmark.

`relay up` is `supervisor`: a `service` for each process of the `layout`, with `etcd` and the `emulator`.
`relay fault` reaches it through `control`, which `faults` answers. `bench` and `chaos` start one through
`local`, and load it with `traffic`. The `simulator` needs no processes at all.
"""
