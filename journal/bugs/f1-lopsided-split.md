# F1: A drafter's file makes a ring of two lopsided

State: open.

## How it showed

`relay up --stages 2` splits the toy 2 and 6, and a full ring runs at 0.50 of off.

## Cause

The split ranks the layers that a drafter was fitted to above an even load (`control/planner/sizing.py`).

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`.
