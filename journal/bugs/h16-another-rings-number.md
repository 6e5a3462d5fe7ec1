# H16: A first stage that reported another ring's number brought the gateway down

State: mended. A ring's number comes from its plan.

## How it showed

By reading, and then in the simulator: the next request raised `KeyError` in the gateway.

## Cause

The router named its choice by the number in the ring's own report.

## Fix

`Ring.on_status` puts the plan's number in its place.

## Test

`test_a_first_stage_that_reports_another_rings_number_is_not_believed`, in `tests/simulator/test_after_a_fault.py`.

## Cost

None.
