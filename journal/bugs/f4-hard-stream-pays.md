# F4: A stream that gains nothing pays for the drafts of others

State: open.

## How it showed

One such stream of eight runs at 0.65 of off, in virtual time.

## Cause

Nothing bounds how much drafts lengthen a trip.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`.
