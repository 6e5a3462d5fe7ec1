# T2230: When twins exchange machines, streams can wait over 2.5 s

State: open

## How it showed

In virtual time, with 30 streams on twins that each have a machine 2.5 times as slow as the rest. Its test first had a bound of 2.5 s, which was raised to 3.0 after a miss.

| the slow machines | longest gap, s: seed 0 | seed 1 | seed 2 |
|---|---|---|---|
| Sydney's and Perth's | **2.56** | **2.90** | **2.54** |
| Brisbane's and Melbourne's | 2.44 | **2.83** | **2.65** |

Every stream was exact, and none failed.

## Cause

[An exchange](../unequal-twins.md#what-changed) begins a new generation of both twins, and they hold only each other's full pages. So every stream's last page is computed again.
That is half a page for each of about 15 streams, at 12.5 ms a row, and two trips.

## Fix

Not made. The twins would have to hand over their unfinished pages, or the slow twin's streams would have to move first, a few at a time.

## Test

`tests/known_issues/test_exchanged_machines.py` has the bound of 2.5 s. `tests/simulator/test_unequal_twins.py` shows that every stream is exact, and that the miss does not grow past 3 s.
