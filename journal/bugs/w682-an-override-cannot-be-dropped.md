# W682: an override that had moved with its model could not be dropped

State: mended

## How it showed

An independent test of the fix of [W602](w602-a-move-drops-the-override.md) found it.

## Cause

The command kept the flag's value, but was noted as having set it.

## Fix

A command overrules only what it sets.

## Test

`tests/agent/test_served.py`: “a flag that moved with its model”.

## Cost

None.
