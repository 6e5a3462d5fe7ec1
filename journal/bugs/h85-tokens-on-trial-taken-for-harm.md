# H85: A harmless stream whose tokens were on trial ended as `harmful`

State: mended

## How it showed

In the audit's `trials`, with seed 202, before a release. A stream under a schema met four faults about 9 s apart with no committed token between, and got a 400.

## Cause

A suspect is kept off its ring for four times as long as it had run without a token, to see whether the ring fails anyway. Tokens on trial restarted that clock, though each failover loses them.
So it was away for only a few seconds, and back for the next fault.

## Fix

While tokens are on trial, the clock runs from the last committed token, as it does for a long prompt.

## Test

`tests/placement/test_isolation.py`.

## Cost

Such a stream, once accused, waits longer: about 36 s here, unless the ring fails without it.
