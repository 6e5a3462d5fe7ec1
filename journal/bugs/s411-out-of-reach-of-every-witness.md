# S411: A gateway that reaches no machine which knows of a revocation or a removal goes on without it

State: open

## How it showed

From a review of this journal. The only gateway was restarted on old keys while its only worker was paused. It served a revoked key until that worker was resumed. Likewise, a cut-off gateway renews the certificate of a machine whose removal it has missed.

## Cause

Such a gateway sees exactly what a sound one sees after losing those machines for good.

## Fix

None that keeps the other promises: waiting would let one lost spare stop every restart, and refusing to renew would stop a cluster that has lost a gateway. It takes the change as soon as it meets a machine that knows.

## Test

`tests/known_issues/test_keys.py` is expected to fail.

## Cost

None.
