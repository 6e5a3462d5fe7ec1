# W680: the flags of `relay serve` went to another model than they named

State: mended

## How it showed

An independent test of the fix of [H609](h609-serve-forgets-an-adopted-model.md) found it. After one start that named an added model, the first model's template went to that one.

## Cause

The cluster noted one lineage for `relay serve`, whatever its MODEL.

## Fix

It notes one for each MODEL.

## Test

`tests/agent/test_served.py`: “flags go to the model that they name”.

## Cost

None.
