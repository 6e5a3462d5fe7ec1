# T4: A stage lost in a flood stalls streams for up to a minute

State: open.

## How it showed

29 to 48 s with twins, and 57 s if the spare has no pages, for a promise of 12. At twice its capacity a ring also completes too few requests.

## Cause

The twin goes on starting new requests, and admission ignores what its streams would cost to recompute.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_time.py`.
