# W622: on a full disk, `relay config set` failed and yet held

State: mended

## How it showed

An independent test of the operator's tools saw it once, with one gateway.

## Cause

A live setting was spread before anything had saved it, as a revocation must be.

## Fix

The gateway that takes it saves it first, as it does a change of model, or refuses it.

## Test

`tests/agent/test_kept_files.py`: “a setting that a gateway cannot save”.

## Cost

A gateway with a full disk refuses a setting that others could have saved. Give it to one of those.
