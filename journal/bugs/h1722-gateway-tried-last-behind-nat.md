# H1722: In a large pool behind NAT, a worker could not be reached for most of a minute after it started

State: mended.

## How it showed

With 60 workers that never answer, a node had its first trunk only after 65 tries, about 45 s. Until then nobody could call it.

## Cause

Trunks are dialled six at a time, each try takes 4 s to fail, and gateways came last.

## Fix

Once any try has failed, gateways go first. They have just answered.

## Test

`test_a_gateway_forwards_before_every_silent_worker_has_been_tried`

## Cost

The first 4 s remain. Dialling gateways at once would give each a needless trunk from every worker of a sound pool.
