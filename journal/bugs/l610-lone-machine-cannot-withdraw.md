# L610: a lone machine dropped its model for one that it could not serve

State: mended

## How it showed

An independent test of the operator's tools found it. `relay serve C --stages 2` gave 503, and the earlier command did not bring back what `relay model replace` had chosen.

## Cause

A lone machine's pool was always closed at once, to spare loading it.

## Fix

That is done only if the successor has its machines, and if the earlier flags would bring the pool back.

## Test

`tests/agent/test_served.py`: “a lone machine keeps its model”.

## Cost

Such a start first opens the old model.
