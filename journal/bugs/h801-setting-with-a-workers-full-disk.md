# H801: A setting stopped the only ring if a worker's disk was full

State: mended

## How it showed

An independent test of the core found it, with `relay config set kv-disk-gb=0 --yes` (P91).

## Cause

That of [H540](h540-one-machine-cannot-fetch.md). The worker had every file, but no room for its record of the new spec.

## Fix

Any machine but a gateway keeps such a record in `/dev/shm`. On a real full disk the command now succeeds, and the open stream goes on.

## Test

`tests/agent/test_overflow.py`, and H540's.

## Cost

None.
