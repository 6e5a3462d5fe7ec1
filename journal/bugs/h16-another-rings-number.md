# H16: A first stage that reported another ring's number brought the gateway down

State: partly mended. A ring's number comes from its plan. [One more](h16-chats-behind-dear-prompts.md) is mended. H16's four other reports were each seen once or found by reading, and have
not been reproduced: a leak of descriptors with a clock 11 days ahead, renewals that stop with a
gateway gone, gpt-oss with 900 past calls passing the template's time limit, and a hybrid's unpaced rebuild.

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
