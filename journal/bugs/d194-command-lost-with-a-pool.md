# D194: A command by `--url`, just after a change, said that the gateway was lost

State: mended. A front asks by way of a pool that has names, if it has one.

## How it showed

Under `relay up`, `relay config set` was given 5 s after another had returned. It failed with `The gateway was lost before it answered`, though nothing had been.

## Cause

A front's links belong to pools, and a command took the oldest pool's. After a change that is the one which is about to close.

## Fix

Pools without names come last.

## Test

`test_a_command_does_not_travel_by_a_pool_that_is_about_to_close` in `tests/gateway/test_cell_table.py`.
