# S9: A machine with a full disk went on taking links from a removed one

State: mended

## How it showed

Found by us, by reading. After `relay remove`, the removed machine's certificate still opened the port of any node whose state disk was full (P79).

## Cause

An agent tells its nodes who has been removed through a file, which it could not write.

## Fix

A name that the file has no room for becomes an empty file beside it, which takes no block (`disk.Names`). A disk with no inode left, or a
read-only one, still cannot take it, and the terminal says so.

Nearby, each start unlinked and linked again the operator's own copy of the weights. A link that is right is now left alone.

## Test

`test_a_worker_with_a_full_disk_refuses_a_removed_machine`, in `tests/agent/test_full_disks.py`.

## Cost

`tls/worker` and `tls/gateway` may have files named `removed.NODE`.
