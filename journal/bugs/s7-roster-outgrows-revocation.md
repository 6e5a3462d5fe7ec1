# S7: A worker's token could enrol until nothing could be revoked or removed

State: mended. A revocation no longer depends on the roster's size.

## How it showed

At about 37,000 machines, `relay token --revoke` and `relay remove` failed, and so did gossip.

## Cause

Each sent the whole roster to a route that took 4 MiB.

## Fix

The commands send only their change. Gossip, which takes a gateway's certificate, may be 1 GiB. The copy that workers keep leaves
out the machines once there are more than 2,000. A token still admits any number of workers until it is revoked.

## Test

`test_no_roster_is_too_large_for_a_revocation` in `tests/agent/test_old_disks.py`.

## Cost

None.

## Attempts to break it

Only read, and its test run again. Nothing was found.
