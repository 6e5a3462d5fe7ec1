# F5: Speculation takes memory for a drafter that is not there

State: open.

## How it showed

On machines that only just hold the model, the KV cache is half as large, and the speed 0.66 of off.

## Cause

The planner keeps room for a distilled drafter, since a running ring may be given one.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`.
