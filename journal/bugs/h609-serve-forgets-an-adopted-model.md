# H609: deleting a replaced model stopped a reboot, if it had once been added by command

State: mended

## How it showed

An independent test of the operator's tools found it. The command line had been brought up to date after `add` and `remove`.

## Cause

`relay serve` knew its model only by the pools that it had asked for, and had needed none.

## Fix

It notes the lineage in which it finds its model.

## Test

`tests/agent/test_served.py`: “an added model that the flags then name”.

## Cost

None.
