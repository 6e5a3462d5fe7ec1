"""The control plane: who is in which ring. No token waits for it.

- `relay.cluster.plan` defines the records, which `membership` keeps in `etcd`.
- The `planner` forms and repairs rings. Every gateway runs one, and `election` says whose plans count.
- `links` and `wire` are how nodes talk to each other, on the `host`'s sockets.
- `changes` gets from the pools that a cluster has to those that its operator asks for.
"""
