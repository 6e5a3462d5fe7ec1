# H16: Certificates were no longer renewed, with one gateway gone and the others restarted

State: mended. Any gateway that serves renews a certificate that has less than half its life left.

## How it showed

With real machines: one of three gateways was lost, and the other two were restarted in turn. The cluster served as before, and refused every renewal.
So within 30 days every worker's certificate would have expired.

## Cause

A renewal was an admission, which takes gateways that have heard every other at first hand since they started ([L2](l2-old-disk-acts-alone.md)).
The same went for a gateway that had outlived most of the others.

## Fix

A gateway that is level, but may not admit, renews a certificate that the cluster signed, that has not expired, and that has under half its life left.
It serves that machine anyway, and a removal shuts out a name whatever certificate it shows. A newer or an expired certificate waits as before.

## Test

The second in `tests/agent/test_renewals.py`.

## Cost

A machine whose removal a cut-off gateway has missed can stay with that gateway for as long as the cut lasts, and not for 30 days at most.
