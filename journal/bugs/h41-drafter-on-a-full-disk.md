# H41: A new drafter kept a machine with a full disk from restarting

State: mended

## How it showed

Found by a tester of the operator's tools. After `relay distill`, a joiner with no room ended at every start, though it had all of its layers.

## Cause

The drafter was fetched like any other file, and any failure was fatal.

## Fix

If the new spec differs only in its drafter and cannot be had, the machine starts on its last one, and tries again as it runs.

## Test

`test_a_worker_restarts_with_no_room_for_a_new_drafter`, in `tests/agent/test_full_disks.py`.

## Cost

None.
