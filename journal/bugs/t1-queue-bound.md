# T1: `--max-queue-s` is wrong both ways

State: open.

## How it showed

Under a bound of 10 s, accepted requests wait minutes behind long answers. Under 300 s, `saturated` refuses some of 300 requests that would wait under 75.

## Cause

The wait is guessed once, from queued prompts alone. H1's deadline ends it only at twice this bound and `--stall-s` together.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_time.py`. The needless refusals have no test.
