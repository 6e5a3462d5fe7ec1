# H32: A second cluster on the same `--etcd` took the serving one down

State: mended

## How it showed

Found by a tester of the operator's tools. The documented upgrade starts a new cluster beside the old. With one etcd for both, the new gateways outvoted the old one for good. With equal
fingerprints, a lost stage was given to the other cluster's workers.

## Cause

Every cluster's keys were under `relay/`.

## Fix

In an operator's etcd, a gateway's machine puts `relay/` and the start of its cluster's pin before every key, and takes it off the replies (`agent/etcd/connection.py`).

## Test

`test_two_clusters_can_share_one`, in `tests/agent/test_operators_etcd.py`. Two older tests that look into such an etcd now look under that prefix.

## Cost

The keys have moved, so after an upgrade in place the rings are formed anew. A cluster that is given up leaves a few keys.
