# H542: A gateway that returned on a disk of 0.3 or 0.4 made every worker restart twice

State: mended

## How it showed

The audit's `from-03` found it with seed 6501: seven streams ended `unavailable` (P6). The journal had foreseen it for a gateway that is upgraded last.

## Cause

That disk had missed the last `relay serve`, so it made a pool with an earlier stamp, which the cluster had never had. Machines with no posting belong to the oldest open pool. So all went there, and came back when it closed five seconds later.

## Fix

When two whole rosters meet, and one that may be old has only a pool from before all of the other's, that same merge closes the pool.

## Test

`tests/agent/test_stray_pools.py`. That audit was run once more, and kept P6.

## Cost

None. A gateway that still runs 0.5 lacks the rule, until it hears from one that has it.
