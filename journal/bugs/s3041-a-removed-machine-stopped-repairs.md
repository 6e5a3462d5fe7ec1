# S3041: A removed machine could stop all repairs

State: mended. Found by an independent review of 0.7's guards.

## How it showed

With a removed worker's certificate, 32 connections sent the control server compressed zeros. A stage with a spare was killed meanwhile, and its stream ended `stalled`.

## Cause

A removed agent must be told why, so the control server let its certificate in, and then paced it less than a stranger: not at all. aiohttp also inflates bodies,
and goes on reading a refused one for ten seconds. The same event loop carries every call to etcd.

## Fix

At every port a removed machine's certificate counts as none. Where a certificate is required, the connection ends; at the control server it is a stranger's,
which can still read the notice. A connection from before the removal ends after its next answer. No caller's body is inflated, or read once it has been refused.

The gap under that flood is now 1.2 s, as with no flood (one run, on two busy cores of a Xeon Ice Lake).

Closing a removed machine's connections at once was the other option. But `relay remove` may be waiting on one of them for its own answer.

## Test

`tests/agent/test_removed_machines.py`.
