# F6: Short answers after cached prompts are slower with a head or a sibling

State: open.

## How it showed

In virtual time: 0.75 of off with a good head, and 0.86 to 0.92 with a sibling that is never right.

## Cause

A head's lead-in of 256 rows, and a sibling's reading of the prompt, have no price.

## Fix

None has been tried yet.

## Test

Two are expected to fail, in `tests/known_issues/test_floor.py`.
