# W612: flags for a removed model did nothing, in silence

State: mended

## How it showed

An independent test of the operator's tools found it. After `add` and `remove`, `--speculation off` left the added model as it was.

## Cause

Such flags are for the model of `relay serve`, which was no longer served.

## Fix

The terminal names them, and the command that sets them for another model. They are not applied to that one, which has settings of its own.

## Test

`tests/agent/test_served.py`: “a model stays removed”.

## Cost

None.
