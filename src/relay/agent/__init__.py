"""`relay serve` and `relay join`: the one process that an operator starts on each machine.

An *agent* gets its machine a certificate and the model's files, and keeps a worker process running. On a
gateway's machine it also runs the gateway, a member of etcd, and the *control server*: an HTTPS server that
admits other machines, hands out the model, and is their only way to etcd.

Start at `startup`, which sets a machine up, and then `agent`, which runs it. Nothing here is on a token's
path.
"""
