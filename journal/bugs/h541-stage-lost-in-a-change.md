# H541: A stage that is lost during a change of model may have no spare

State: open

## How it showed

A review of what the journal admits found it, in [pools](../pools.md). Requests are refused until the new pool serves. It is the same if a spare takes the stage just as it is posted away, since it still leaves.

## Cause

The spares have gone to the new pool, and a pool that is starting gives none back.

## Fix

None was tried. A machine that came back would have to restart, as it must for the new pool, and the change would then lack it. After the switch, requests wait: [H306](h306-stage-lost-after-the-switch.md).

## Test

`tests/known_issues/test_outages.py` has two expected failures. Neither has a spare that takes the stage and then leaves.

## Cost

None.
