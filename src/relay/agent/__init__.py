"""`relay serve` and `relay join`: the one process that an operator starts on each machine.

An agent gets its machine a certificate and the files that it needs, and keeps a worker running. On a
gateway's machine it also runs the gateway, a member of etcd, and the *registrar*, which admits other
machines, hands out the model, and is their only way to etcd. Start at `agent.py`.
"""
