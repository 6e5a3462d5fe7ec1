"""The cluster's shared data, and the rules by which copies of it merge.

- `plan` is what etcd holds: who is alive, and which workers make up each ring. It can be made again.
- `roster`, `catalog`, `settings` and `keys/` are facts that must last. Gateways store and gossip them.
- `joining/` is how a machine enters the cluster and gets its files. `relay.agent` acts on all of these.
"""
