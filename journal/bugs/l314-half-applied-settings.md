# L314: A `relay config set` that failed stayed half applied

State: mended

## How it showed

An independent test of changes to a running cluster found it. `max-queue-s=7 kv-disk-gb=3` was cancelled and exited 1, and `max-queue-s` stayed 7.

## Cause

The live settings were a second write, made as soon as the pool was recorded.

## Fix

They are in the pool's own write, under names that await it. The merge that opens the pool puts them in force.

## Test

`test_a_command_whose_pool_is_given_up_changes_nothing`.

## Cost

A `stall-s` that is meant for the change's own pause needs a command of its own, first.
