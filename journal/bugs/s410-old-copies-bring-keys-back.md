# S410: A key that was deleted under 0.3 or 0.4 can come back from a copy of that time

State: a limit. See [the limits](../limits.md#a-key-that-03-deleted-in-a-backup-of-its-file).

## How it showed

From a review of this journal. On a real gateway, a key that was deleted at the upgrade was served once a roster of 0.4 turned up in which it had been brought back. And a backup of 0.3's file lists deleted keys, which work if it is imported or given to `--api-keys`.

## Cause

0.4 could bring a key back, so a later copy outranks a deletion. 0.3 recorded no deletion at all.

## Fix

Each deletion that 0.4 recorded becomes a revocation as its folder is opened, or a worker shows it, also where 0.5 or 0.6 stored it. No later copy outranks that.

0.4's records have no time. So a key that the operator put back before the upgrade looks just like one that a stray image of 0.4 took from a stale file afterwards. We used to take both, and now refuse both, which is the safe error.

The backup [can have no fix](../limits.md): 0.3 kept only its last text, so importing a key that it deleted is importing a new one. No key that `relay keys revoke` has ended comes back.

## Test

`tests/agent/test_old_keys.py`, and every migration in `tools/histories.py`.

## Cost

A key that was put back gets a 401, if any disk still has it as deleted. So does one that was deleted from the cluster, and then listed only in one gateway's own file.
