# T3: With twins, a lost stage can cost more than a second

State: open.

## How it showed

300 streams with dear rows see gaps of 1.46 s, in virtual time.

## Cause

Hedges go in waves while the twin is mostly idle, and one stalled stream is not hedged while its ring answers others.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_time.py`.
