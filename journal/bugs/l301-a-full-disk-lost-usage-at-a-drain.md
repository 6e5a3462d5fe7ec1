# L301: On a full disk, a drain or SIGTERM lost all unsaved usage

State: mended.

## How it showed

An independent test of the accounts filled one gateway's disk. `relay drain` and SIGTERM exited with 0, and 20 of 20 requests were lost, beside a gateway with room.

## Cause

Only what was on the disk was copied. A failed write was confirmed to the front, and a failed copy returned as a finished one does.

## Fix

The core sends its book to other gateways from memory, and confirms a report only once some disk has it. `hand_over` raises unless a second gateway has everything. A core that exits with unsaved usage says how much, and its machine exits with 1.

## Test

`tests/gateway/test_outbox.py`, `test_a_hand_over_that_fails_says_so` in `tests/agent/test_copying_usage_logs.py`, and the two tests of full disks in `tests/agent/test_keeping_usage.py`.

## Cost

On a full disk, the end of each reply waits for a round trip to another gateway.
