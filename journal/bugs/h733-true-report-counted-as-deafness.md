# H733: A stage that had reported a real death was taken for deaf at its next report

State: mended

## How it showed

[A run with a 30B](../page-store.md#what-is-left) once lost a sound first stage, which had reported a neighbour that had just returned (P10). The planner does so every time when it is given those two reports. None of 74 simulated returns and pauses had that timing, and it has not been seen on real machines again.

## Cause

A stage that accuses two workers within 10 s is taken for deaf. That counted a first accusation which had been true.

## Fix

Only an accusation of a worker that the gateway could hear counts.

## Test

`test_a_stage_whose_last_report_was_of_a_real_death_is_not_taken_for_deaf`, in `tests/control/test_planner.py`.

## Cost

A stage that goes deaf to workers alone, just after its neighbour has died, costs one more replacement.
