# W3043: A tenant can get twice its limits after a cut link, a hung agent or a removal

State: open. Found by an independent test of mixed load under faults.

## How it showed

With `--max-streams 2`, 10 of 16 tenants ran four streams while two of three gateways could not reach each other, and 7 of 16 while one agent hung. After a planned removal, 6 of 16 got 1,200 tokens in a minute under a limit of 600 (P116, P218).

## Cause

- Each agent chooses the rate limiters among the gateways that it hears itself (`RateLimiter.addresses`). Two that do not hear each other give one shard to two limiters.
- A coordinator whose agent hangs takes keys from the other agents, but not their `rate_limiters` (`AgentsWord._follow_others`). It goes on calling its own, and then rules alone.
- A gateway that leaves hands over its usage, but not its limiter's minutes and debts.

## Fix

Proposed: choose limiters among etcd's members, and pass a call on through a third gateway. While its own agent is silent, have a coordinator use the list of one that has a quorum. Send `Limiter.minutes` and `balances` in the hand-over.

## Test

Expected to fail in `tests/known_issues/test_rate_limiters.py`, for the first two causes. The third has no test.
