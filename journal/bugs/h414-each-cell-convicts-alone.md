# H414: One harmful job kills stages in several cells

State: open

## How it showed

From a review of this journal. Among three simulated cells, one job killed seven stages, where five is the most in one cell. No request is known that kills a real stage, so it was not shown on real machines.

## Cause

A front carries the stream to another cell while the first is down, and each cell counts failures by itself.

## Fix

None yet.

## Test

`tests/known_issues/test_neighbours.py` is expected to fail.

## Cost

None.
