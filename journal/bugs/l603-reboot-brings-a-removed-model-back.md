# L603: a reboot undid `relay model remove`

State: mended

## How it showed

An independent test of the operator's tools found it. It took a model that `relay serve` had once been given at a new place.

## Cause

A removal left no note, and was dated by when its pool was made.

## Fix

A removal is noted like any other command. One by 0.5 is noted when `relay serve` first meets it, as later than all that it has seen.

## Test

`tests/agent/test_served.py`: “a model stays removed”.

## Cost

None.
