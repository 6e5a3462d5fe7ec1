"""`relay serve` and `relay join`: the one process that an operator starts on each machine.

An *agent* gets its machine a certificate and the model's files, and keeps a worker process running. On a
gateway's machine it also runs the gateway, a member of etcd, and the *control server*: an HTTPS server that
admits other machines, hands out the model, and is their only way to etcd.

Start at `startup`, which sets a machine up, and then `agent`, which runs it. `gateway_services` adds what
only a gateway's machine runs, such as the `control_server`. Nothing here is on a token's path.

- `host/`: this machine's state folder, addresses, child processes and terminal.
- `join/`: how a machine gets its certificate, and then keeps up with its cluster.
- `serve/`: what the flags of `relay serve` ask of a cluster.
- `specs/`: makes specs, and keeps their files.
- `pools/`: keeps this machine's nodes in their pools, and carries changes of pools forward.
- `roster/`: keeps the roster and the keys, and exchanges them with the other machines.
- `etcd/`: a gateway's member of etcd, and the other nodes' way to it.
- `usage/`: keeps copies of the usage logs, and adds them up.
- `admin/`: the operator's commands.
"""
