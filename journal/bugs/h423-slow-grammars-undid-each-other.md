# H423: Two streams with slow grammars undid each other's work for ever

State: mended.

## How it showed

Found in the simulator, when one schema of a test was changed. Two streams of one tenant ended `stalled` on every try.

## Cause

A tenant that keeps too much has some of its grammars' states forgotten. One stream was forgotten each time just as it had caught up, before it got a token.

## Fix

Of the streams that are rebuilding, the one that has done most is spared (`grammar/constraint.py`).
With three streams that was not enough: the other two used up the tenant's time, and the spared one got none. So one that is forgotten now waits until the spared one has caught up.

## Test

`test_a_tenant_whose_grammars_are_slow_waits_and_nobody_else_does`, in `tests/simulator/test_grammars.py`.

## Cost

A tenant may keep one more stream's work.
