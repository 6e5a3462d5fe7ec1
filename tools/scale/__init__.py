"""`python -m tools scale`: a large cluster on one machine, whose workers are *hollow*: they have no model.

tokens.py     what a hollow ring must answer
engine.py     a stage that computes nothing
host.py       its worker's sockets
machines.py   many machines in one process, each a real agent and a real worker around that engine
clients.py    streams from many tenants, each checked and, if it breaks, resumed
outcomes.py   what became of them
real_rings.py the check of those that a real ring served
usage.py      what the processes took
cluster.py    real gateways with hollow machines, and the ways to lose some
command.py    the whole run, and its parts for machines of their own
"""
