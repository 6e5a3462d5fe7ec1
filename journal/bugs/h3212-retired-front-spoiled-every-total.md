# H3212: A front that was retired at the upgrade made `--strict` fail for every earlier day

State: mended

## How it showed

An independent test of [statements](../usage-statements.md), before their release, stopped a front under 0.7 and upgraded only its gateway. The front's removal took `--force`, and every total up to that day then named it.

## Cause

A machine with no statement was in doubt for all time. So was a gateway that was lost in its first seconds.

## Fix

A front speaks before it serves and keeps nothing on disk, so one with no statement holds nothing. A new gateway makes its first statement before any other hears of it.

## Test

`test_a_front_that_has_not_run_since_the_upgrade_is_removed_with_no_gap` in `tests/agent/test_removal_guard.py`, and `test_a_gateway_that_is_lost_as_it_joins_leaves_no_doubt_of_earlier_days` in `tests/agent/test_keeping_usage.py`.

## Cost

A gateway of 0.7 that never starts under 0.8 still puts every earlier day in doubt, since nothing says what it alone had. The changelog says to remove it first.
