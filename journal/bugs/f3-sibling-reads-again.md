# F3: A sibling beside a small KV cache halves the speed

State: open.

## How it showed

24 streams in a cache of 8,192 tokens run at 0.51 of off, in virtual time.

## Cause

The sibling's cache counts 512 slots for each stream, so it evicts them and reads them again, each time with a new allowance.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`.
