# H414: One harmful job kills stages in several cells

State: open

## How it showed

From a review of this journal. Among three simulated cells, one job killed seven stages, where five is the most in one cell. Each of those cells had one ring.

No request is known that kills a real stage. So among 22 real workers, in cells of 19 rings and three, each worker that ran one job was killed from outside. Three jobs ended `harmful` after 4, 5 and 4 kills, and none left its cell.

## Cause

A front carries the stream to another cell while the first is down, and each cell counts failures by itself.

## Fix

None yet. It takes a cell whose every ring is down. Keeping the stream there would break P308, by which it leaves such a cell after 2 s, since a front cannot tell it from the innocent streams that fell with it.

We tried both remedies as patches to the simulated cluster. Three seeds each gave the same counts.

| a stream may try | stages killed | with one failure counted for each cell that it has left |
|---|---|---|
| three cells, as now | 7 | 4 |
| two | 6 | 4 |
| one | 5 | |

Carrying the count works. Among 70 innocent streams none failed, and their longest gap fell from 29.5 s to 8.3. It is not built, since the patch passed over two things:

- `Start` must carry the count, and a front must count only cells that fell under the stream, and not those that were full or too small.
- Innocent streams that fall with two cells arrive as suspects. A core sizes its groups by the suspects that it saw fail together, so it would place hundreds of these one by one.

## Test

`tests/known_issues/test_neighbours.py` is expected to fail.

## Cost

None.
