# T561: On a busy machine, `relay:stage_recompute_seconds` showed half the work

State: mended

## How it showed

[An audit](../audits/4da9a81c.md) on full cores read 20.3 s, where its clients' records had 40.5. The stall was 54.3 s, for a bound of 31.4 (P74).

## Cause

The metric priced a row by the slope of the stage's recent steps. A wait for a core lengthens short steps most, which flattens that slope.
In virtual time such a stage showed 0.34 s for 1.5. The audit's run left no record of its fit, so this is its likely cause, and not a proven one.

## Fix

A row costs at least what it did when the machine was timed, as it joined.

## Test

`test_the_foreseen_work_does_not_shrink_when_a_busy_machine_makes_short_steps_long`.

## Cost

A stage's report has a new field. A machine that was busy all through its start overstates the work.
