# L3002: A power cut soon after a restore emptied the state folder

State: mended

## How it showed

An independent test with real power cuts restored the only gateway as the manual says, revoked a key, and cut the power. 28 files were then empty, the authority's key among them (P8, P456).

## Cause

`tar` syncs nothing. Relay synced what it wrote itself, and took any file that it could read for one that was on disk.

## Fix

Every start syncs each file and folder of the state folder, and the folders above it, as soon as it has the lock. `logs` and `kv-cache` are left out, since nothing depends on them. The manual's backup command now syncs the archive too.

A `sync` in the manual's restore command would have covered only those who copy that line. `syncfs` is one call, but waits for every other program's writes to that disk.

## Test

`test_a_folder_that_was_just_restored_keeps_all_that_it_has_confirmed` in `tests/agent/test_power_cuts.py`.

## Cost

One `fsync` for each file at each start. After a restore, the start waits until the folder is written.
