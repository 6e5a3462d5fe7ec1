# L384: A sync of the accounts after one that had failed was taken for success

State: mended

## How it showed

An independent review, by reading. It is the last item of H330.

## Cause

Linux marks the pages of a failed `fsync` as clean, so the next succeeds without writing them. SQLite's log would have a hole, and a power cut would lose every commit from there on.

## Fix

`sync` remembers a failure. The next also moves the whole log into the database's file, which SQLite syncs, and empties it. It fails until that has worked, so the notice stays. The core, the agent and the spare all use it.

A process that is restarted between the two forgets the failure. If Linux has dropped the pages from memory too, that is damage, for the seals to find.

## Test

`test_a_sync_after_one_that_failed_saves_what_the_disk_had_dropped` in `tests/agent/test_damaged_accounts.py`, which zeroes those bytes. No real failing disk was tried.

## Cost

After a failed sync, writes wait for a checkpoint, and for up to half a second a try if a reader is in its way.
