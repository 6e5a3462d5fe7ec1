# H549: If most gateways restart on full disks, no ring is formed or mended

State: open

## How it showed

A review of what the journal admits found it. The only gateway of a cluster, restarted with no room for a byte, did not serve (P91).

## Cause

A member of etcd cannot start without writing.

## Fix

None was tried. It would take a member whose files are in memory, and which has no vote after a reboot.

## Test

`tests/known_issues/test_outages.py` has an expected failure.

## Cost

None.
