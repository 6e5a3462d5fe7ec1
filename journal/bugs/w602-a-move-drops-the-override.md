# W602: moving a model dropped `--override-generation-config` in silence

State: mended

## How it showed

An independent test of the operator's tools found it. No command takes that flag, and `relay serve`'s was then overruled for good.

## Cause

A replacement cleared all of a model's flags, even for the same weights.

## Fix

What no command can give stays with the same weights. The command names any other flag that shaped answers and is dropped.

## Test

`tests/agent/test_served.py`: “what no command can give”.

## Cost

None.
