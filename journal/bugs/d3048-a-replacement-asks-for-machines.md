# D3048: During a replacement on the only ring, the status tells operators to add machines

State: open. Found by an independent test of mixed load under faults.

## How it showed

While `relay model replace` waited for an open stream, `relay status`, `/health` and every 503 advised `relay join` on two more machines. Both machines were up (P32).

## Cause

`diagnose` sees only the new pool, which has no worker until the old pool's streams have ended.

## Fix

Proposed: while a named pool awaits the machines of the one that it replaces, give the change's step as the problem.

## Test

Expected to fail in `tests/known_issues/test_gateways.py`, in the simulator.
