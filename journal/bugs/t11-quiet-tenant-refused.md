# T11: As a flood begins, a tenant that seldom asks can be refused

State: open.

## How it showed

Found by the audit's `flood-cold` with seed 72, which we ran after [T10](t10-accepted-and-then-full.md)'s fix (P76). One of the quiet tenant's requests got a 429. In virtual time
it ended with `full` before that fix.

## Cause

Probably that a ring with no pages kept reaches [its limit](t4-stage-lost-in-a-flood.md) in seconds, while every tenant of the flood is still new, and so seems to ask seldom too.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_time.py`.

## Cost

None.
