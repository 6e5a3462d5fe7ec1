# H495: Whole totals were called short while a gateway's disk was full

State: mended

## How it showed

Found by an independent test of the accounts. `relay usage` had every request, and yet said that it lacked some and exited with 1, in four calls of six.

## Cause

A core that cannot write tells its agent how far its book has got. It told of versions that the other gateways were sent up to two seconds later.

## Fix

Whenever it tells its agent, it also copies to the others. The same six calls all exit with 0.

## Test

`test_what_a_core_calls_unwritten_is_copied_at_once` in `tests/agent/test_copying_usage_logs.py`.

## Cost

A few more copies a second while a disk is full.
