# L3211: Accounts that were damaged on a full disk were not restored from their spare copy

State: mended

## How it showed

An independent review suspected it from the code. A test on a full ext4 disk then showed it: once there was room, the total was 0 of 1 requests, with only the notice of damage.

## Cause

The damaged folder was set aside, and making the new one failed. The restore was noted as unfinished only after that step, so the next try began with an empty folder.

## Fix

It is noted as soon as the folder is set aside, and each try makes the folder and links the spare copy.

## Test

`test_accounts_that_are_damaged_on_a_full_disk_are_restored_from_their_spare_once_there_is_room` in `tests/agent/test_power_cuts.py`.

## Cost

None. If the gateway restarts before there is room, the spare copy stays in the folder that was set aside, and totals say so.
