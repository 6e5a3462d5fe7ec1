"""The design that lost: the same datagrams, with every loss repaired on request.

PYTHONPATH=$PWD/experiments/transports/no_parity relay bench --packets --profile lossy
"""

from relay.transport.datagrams import loss

loss.FAILURE_PROBABILITY = 1
