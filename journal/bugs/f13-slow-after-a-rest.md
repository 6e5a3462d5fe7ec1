# F13: A nearly full ring can stay slow after speculation has stopped

State: mended in virtual time. After a rest, batches are sized for the slowest stage.

## How it showed

In virtual time, 128 streams of code with SmolLM2's 135M made 0.93 of off, at one of three speeds of machine. The ledger stopped speculation at a loss of 2%.
But the ring then settled at 44 steps a second and a trip of 298 ms, where off had 40 and 277.

[One real run of three](../sibling-drafter.md#on-real-processes) made 0.93 too, with 32 chats and the 360M on a slow machine. It was not traced.

## Cause

Speculation bunches the streams, so for three trips after it stops, the first stage splits them into the smallest batches that the ring can carry.
It worked that size out from the median stage's fixed cost. The last stage also samples, and is slower. So there were too many batches for that stage.
Each waited there for part of a step, which is too short to merge with the next. Nothing else merges batches, so the pattern lasted.

## Fix

`TokenBudget.strict_share` counts each stage's and each link's own cost, and sizes batches for the slowest.

The slowest stream, over off, on 90 rings with synthetic drafts: two siblings, hit rates of 0.6, 0.75 and 0.9, three speeds of machine, and 32 to 128 streams.

| | under 0.95 | the worst | the geometric mean |
|---|---|---|---|
| Before | 4 | 0.932 | 1.069 |
| With this fix and [F300's](f300-under-the-floor.md) | 0 | 0.964 | 1.088 |

This fix alone took the worst ring from 0.938 to 0.976, and those of 128 streams from about 0.96 to 1.0. Splitting for the whole rest gained nothing more.
Neither the recorded code nor the real run was repeated.

## Test

`tests/simulator/test_sibling_under_load.py` has the four rings that missed.

## Cost

None seen. `steady` is as it was.
