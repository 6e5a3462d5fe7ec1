# L683: a lone machine still lost a command's model to one that did not fit

State: mended

## How it showed

An independent test of the fix of [L610](l610-lone-machine-cannot-withdraw.md) found it. A flag had been added to that model.

## Cause

That flag made the pool one of `relay serve`, which the earlier flags were thought to bring back.

## Fix

A pool is kept until its successor serves if any command has ever shaped its lineage.

## Test

`tests/agent/test_served.py`: “a lone machine keeps a command's model”.

## Cost

Such a start first opens the old model.
