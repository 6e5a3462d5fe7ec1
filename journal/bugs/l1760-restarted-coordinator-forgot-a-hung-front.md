# L1760: A coordinator that restarted forgot a hung front

State: mended

## How it showed

A front hung, and its coordinator started again. `relay remove` then took the front for gone, and shut it out without `--force`. It could no longer give its last usage.

## Cause

The fix of [L1460](l1460-long-hung-front-was-removed.md) kept the hung fronts in memory. A file would not do, since a front may also hang while its coordinator is down.

## Fix

A coordinator vouches only for fronts that it has seen, which its status has as `seen_fronts`. A removal treats any other as hung.

Since 0.8, [statements](../usage-statements.md) do this instead.

## Test

`test_a_front_that_hung_before_its_coordinator_started_again_is_not_taken_for_gone` in `tests/agent/test_keeping_usage.py`.

## Cost

A front that is really gone needs `--force` too, if some coordinator never had a link to it: one that started later, or one of a cell that an idle front did not use.
A gateway that is down during the removal still has no say.
