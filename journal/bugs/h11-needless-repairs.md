# H11: Sound stages are replaced again and again

State: open.

## How it showed

12 times in 150 s when every worker pauses for up to a second, and 5 times when a route that no token takes grows by 40 ms.

## Cause

One report of silence is acted on at once, however often such reports have proved false. A ping's baseline never ages.

## Fix

None has been tried yet.

## Test

Two are expected to fail, in `tests/known_issues/test_repairs.py`.
