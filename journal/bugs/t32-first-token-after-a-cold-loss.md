# T32: After a stage with no partner is lost in a flood, a first token can take over 27 s

State: open

## How it showed

In virtual time, with three gateways, one came after 29.0 s. P75 allows 27 s, and the lost rows' work allowed a stall of 20.8 s.
The test's bound had been raised to 15 s more than that stall. The audit restored it, since P75 does not say so.

## Cause

Probably a request waits in the queue, and then for every lost stream to be computed again. That was not traced.

## Fix

None yet.

## Test

`tests/known_issues/test_cold_recovery.py` is expected to fail.

## Cost

None.
