# H734: A gateway that was paused in a change could turn to a pool that had been given up

State: partly mended

## How it showed

Seed 365 of [the histories of changes](../pools.md#what-seeded-histories-found). A gateway was paused for over a minute between deciding to switch and recording it. On waking it refused requests for 2.5 s, until its orders had the others' news (P90). In seed 464 a late posting took the only machine of another model, for 8.5 s. Neither has been seen on real machines.

## Cause

The age of what it had seen was checked once for a round of steps. But it spreads each step to the other gateways before it records the next, and a pause could come then.

## Fix

The age is checked after each of those waits too.

A pause can still fall in the few instructions between a check and its record. No check can close that, since a pause may follow any check. Having most gateways agree to a switch before any acts on it would, and was not tried: it adds a phase to every change, to save one gateway's 503s for a few seconds.

The tie between two postings could be broken by the time at which each was decided. That was not tried either: every posting would then rest on the gateways' clocks.

## Test

`tests/agent/test_pool_controller.py`. The rest is expected to fail in `tests/known_issues/test_outages.py`.

## Cost

None.
