# H40: A machine whose network came up late kept the address 127.0.0.1

State: mended

## How it showed

Found by a tester of the operator's tools. After a power cut, a machine that got its address a few seconds after it had started was never reached, and never gave up (P78).

## Cause

Without `--advertise`, the address was found once, before any wait, and fell back to any other.

## Fix

A worker finds it once a gateway has answered. A gateway, which may be the first one back, waits for its last address: for ever while it has only loopback, and 30 s while it has another.
That long after, it cannot tell a late network from a move, and `--advertise` must say.

## Test

`tests/agent/test_late_networks.py` has the wait. `tests/agent/test_late_addresses.py` restarts real machines before their networks: `serve`, a worker, a joined gateway,
and one whose first fetch never ended. It needs root for its network namespaces, and is skipped without.

## Cost

A gateway that has moved, and has no `--advertise`, starts 30 s later.

## Attempts to break it

A tester of the fix cut the power during a gateway's first fetch, when it has no last address. Such a gateway now finds its address as a worker does.
