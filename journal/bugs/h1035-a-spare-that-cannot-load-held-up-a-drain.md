# H1035: A spare that could not load held up a drain

State: mended

## How it showed

An independent test of the core filled the disk of a stage's nearest spare. `relay drain` of that stage had not returned after 130 s, though a sound spare was free.
With that spare alone, an idle worker that had been sent SIGTERM stayed too (P93, P324, P326).

## Cause

Since [H802](h802-spare-on-a-full-disk-crashed.md) such a spare stays up, and counts as loading. So it was named as the successor, and the planner waits for any that is loading.

## Fix

A spare publishes which layers it has failed to load, until it has loaded them. It is then the last choice for that stage, in repairs too, and a worker that is stopping does not wait for it.
If there is no other, it stays named and keeps trying, so `relay drain` ends once its disk has room. A bound on the wait would have cut short a large model's sound load.

## Test

`test_a_spare_that_cannot_load_a_stage_does_not_keep_it_from_one_further_away`, and the two that follow it in `tests/simulator/test_repairs.py`.

## Cost

One more field in a worker's report. A load that hangs, and does not fail, is still waited for.
