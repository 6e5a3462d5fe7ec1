# S411: A gateway that reaches no machine which knows of a revocation or a removal goes on without it

State: a limit. See [the limits](../limits.md#a-gateway-that-reaches-no-witness).

## How it showed

From a review of this journal. The only gateway was restarted on old keys while its only worker was paused. It served a revoked key until that worker was resumed. Likewise, a cut-off gateway renews the certificate of a machine whose removal it has missed.

## Cause

Such a gateway sees exactly what a sound one sees after losing those machines for good.

## Fix

None is possible. Take two histories. In one, a lone gateway is copied, a worker joins, a key is revoked, and the copy is put back while that worker is off. In the other, the gateway only restarts. It has the same disk in both, and hears nothing in both. It must serve in the second (P78), and so it serves in the first.

Where the old disk does name the silent worker, waiting for it would help. But the same disk and the same silence follow the loss of a spare, after which a restart must go on within 5 s (P297). Every reboot with a machine switched off would then need an operator. A gateway already waits wherever its rings need another machine, and always for other gateways.

Likewise a gateway that is cut off cannot tell that from the loss of the others, after which it must go on serving and renewing. In each case it takes the change as soon as it meets a machine that knows.

## Test

`test_a_lone_gateway_opens_without_a_silent_worker_that_it_does_not_need`, in `tests/agent/test_roster.py`.

## Cost

None.
