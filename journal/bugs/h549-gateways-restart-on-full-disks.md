# H549: If most gateways restart on full disks, no ring is formed or mended

State: partly mended

## How it showed

A review of what the journal admits found it. The only gateway of a cluster, restarted with no room for a byte, did not serve (P91).

## Cause

A member of etcd cannot start without writing.

## Fix

A member that founds or joins an etcd, with under 150 MB free, has its files in `/dev/shm`. After a reboot that is an empty disk, which the rules already allow for. On a real disk that was kept full, the only gateway served 26 s after one start and 9 s after the next. Before, it had not after 75 s.

## Test

The last of `tests/agent/test_overflow.py`.

## Cost

About 130 MB of memory, until that member next joins.

## Still open

With under 150 MB in `/dev/shm`, as in a container by default, or under `ulimit -f 0`, etcd has nowhere to write, and waits for room. `tests/known_issues/test_full_disks.py` shows it.
