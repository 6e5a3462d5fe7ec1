# T3027: A queued stream can wait 37 s for its status

State: open. Found by an independent test of mixed load under faults.

## How it showed

A streamed request came while its coordinator was paused for 12 s, and then queued. Its status came after 37 s, where 25 are promised. Limited tenants waited up to 31 s while gateways were being paused (P28).

## Cause

The 25 s leave out two waits: that of `KeyGate` for a coordinator, which comes before `Coordinators.open`, and that of `Fronts._start` for the rate limiter and the grammar's check, which is not added to `silent_s`.

## Fix

Proposed: count from the request's arrival, and add the checks' time to `silent_s`.

## Test

Expected to fail in `tests/known_issues/test_gateways.py`, for the wait for the rate limiter. The wait for the key has no test.
