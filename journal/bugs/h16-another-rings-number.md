# H16: A first stage that reported another ring's number brought the gateway down

State: mended. A ring's number comes from its plan. H16's five other reports were each reproduced and mended, and have their own files:
[chats behind dear prompts](h16-chats-behind-dear-prompts.md), [a clock that is ahead](h16-clock-ahead.md), [renewals that stop](h16-renewals-stop.md),
[gpt-oss's past calls](h16-gpt-oss-past-calls.md) and [a hybrid's deep rebuild](h16-hybrids-deep-rebuild.md).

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
