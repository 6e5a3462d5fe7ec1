# H611: losing the weights of one of two models stopped the only gateway

State: mended

## How it showed

An independent test of the operator's tools found it. `relay model remove` could then not be given.

## Cause

The start asked only whether its own MODEL could still be served.

## Fix

A reboot goes on if any model can be, and names the one that cannot.

## Test

`tests/agent/test_served.py`: “a model that is lost”.

## Cost

None.
