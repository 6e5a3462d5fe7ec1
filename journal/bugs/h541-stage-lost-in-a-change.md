# H541: A stage that is lost during a change of model may have no spare

State: mended

## How it showed

A review of what the journal admits found it, in [pools](../pools.md). Requests are refused until the new pool serves. It is the same if a spare takes the stage just as it is posted away, since it still leaves.

## Cause

The spares have gone to the new pool, and a pool that is starting gives none back.

## Fix

Since [H306](h306-stage-lost-after-the-switch.md), requests wait during a change, but only for `--stall-s`. A model that has had no ring for 25 s now takes machines back from a starting pool that has none either. The change goes on when the lost machine returns.

## Test

`test_no_request_fails_if_the_old_ring_loses_a_stage_when_a_change_has_its_spares`, with the real front, cores and workers, and a new model that takes 100 s to load.

## Cost

If no machine comes within two minutes, the change is given up, where it used to end after an outage.
