# T2: Stored pages are passed over, and a well-guessed answer is not cached

State: open.

## How it showed

After a restart, loads are given up for something ten times slower, and a full store is unused while it is listed. A next turn recomputes all of an answer that had no reject.

## Cause

A load is judged against one stage's best time. A worker joins before it has listed its pages. Keys stop at a draft that is out of place.

## Fix

None has been tried yet.

## Test

The last case is expected to fail, in `tests/known_issues/test_time.py`. The others have no test.
