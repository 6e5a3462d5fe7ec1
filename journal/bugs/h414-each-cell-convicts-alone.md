# H414: One harmful job kills stages in several cells

State: open

## How it showed

From a review of this journal. Among three simulated cells, one job killed seven stages, where five is the most in one cell. Each of those cells had one ring.

No request is known that kills a real stage. So among 22 real workers, in cells of 19 rings and three, each worker that ran one job was killed from outside. Three jobs ended `harmful` after 4, 5 and 4 kills, and none left its cell.

## Cause

A front carries the stream to another cell while the first is down, and each cell counts failures by itself.

## Fix

None yet. It takes a cell whose every ring is down. Keeping the stream there would break P308, by which it leaves such a cell after 2 s, since a front cannot tell it from the innocent streams that fell with it. Carrying its count of failures to the next cell was not tried.

## Test

`tests/known_issues/test_neighbours.py` is expected to fail.

## Cost

None.
