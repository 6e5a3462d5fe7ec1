# L608: a restore went back to a replaced model, in silence

State: mended

## How it showed

An independent test of the operator's tools found it. It took a backup from before MODEL changed, and a chosen model whose files had changed.

## Cause

A gateway that can serve no model goes back to its MODEL if `serve-command.json` is deleted. An older file counted as a deleted one.

## Fix

Only a missing file counts.

## Test

`tests/agent/test_served.py`: “a restore does not take that way back”.

## Cost

None.
