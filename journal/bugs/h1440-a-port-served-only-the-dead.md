# H1440: a busy agent's port served only callers that had left, and kept closed connections

State: mended

## How it showed

With 700 workers, agents did not recover from an overload, and grew by 30 MB a minute.

## Cause

Callers waited in the kernel's queue, in order, for longer than their patience. A closed connection was forgotten only when the same name called again.

## Fix

[An accept queue serves the living](../accept-queue.md) has the design and the figures. The proxy of etcd's tunnel had the first fault too.

## Test

Five tests in `tests/transport/test_door.py`, and the last in `tests/agent/test_tunnel.py`.

## Cost

A caller whose handshake has not begun 2 s after its hello is dropped by an agent, even if it would have waited longer. A flood of connections adds 3 ms to a link's trip.
