# W381: An abandoned answer is not billed if an identical one is resumed

State: open

## How it showed

From a review of the accounts' design. One request is abandoned at 30 tokens. Its twin is finished unread, at 100, and resumed.

## Cause

The two have the same marks, and a resume takes a broken attempt before a finished one.

## Fix

None. The lines are just those of a client that resumed the first and read the second. Only an id in `resume` could tell them apart.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
