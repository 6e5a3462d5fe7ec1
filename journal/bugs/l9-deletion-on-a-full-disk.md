# L9: A key that was deleted on a gateway with a full disk stayed valid on the others

State: mended

## How it showed

Found by a tester of the operator's tools. `serve`'s state disk was full, and a key was deleted from `--api-keys FILE`. Only `serve` refused it.

## Cause

An edit was shared only once the roster was saved.

## Fix

If the roster cannot be saved, the edit's deletions are shared from memory. The operator's file has been synced by then, so a restart makes them again.

## Test

`test_a_deletion_is_shared_though_there_is_no_room_to_save_it` in `tests/agent/test_keys_evidence.py`.

## Cost

None. A new key still waits for room.

## Since 0.5

Keys [change only by command](../api-keys.md), and the reader and writer of the file, with their tests, are gone. A revocation holds from memory: `test_lost_files_lose_no_key_and_a_full_disk_keeps_none` in `tests/agent/test_old_disks.py`.
