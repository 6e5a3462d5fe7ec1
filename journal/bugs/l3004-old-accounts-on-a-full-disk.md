# L3004: Old accounts on a full disk started unconverted, and nothing was saved

State: mended

## How it showed

An independent test of upgrades started a folder of 0.5 with 24 KB free. It served, saved nothing even once there was room, and lost 20 of 40 requests at the next restart (P204, P449).

## Cause

With no `-wal` file beside it, SQLite needs room even to read the file. The migration took a file that it could not open for one of today's.

## Fix

It then reads the file as immutable, which needs no room. An old one stops the start, with the advice to make room.

## Test

`test_old_accounts_that_a_full_disk_cannot_open_stop_the_start_until_there_is_room` in `tests/agent/test_power_cuts.py`.

## Cost

None.
