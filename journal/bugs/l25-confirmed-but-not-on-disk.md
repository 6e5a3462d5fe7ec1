# L25: A change of keys was confirmed though the files had been deleted

State: mended

## How it showed

`keys/` was deleted under three running gateways, in a cluster with no worker. `relay keys revoke` of a key that was already revoked then exited 0 with nothing on any disk, and after a restart every key was gone.
A lone `relay serve` needed only one such deletion.

## Cause

A gateway remembered which shards it had written, and never looked at them again.

## Fix

`agent/roster/key_store.py` compares each file's inode, size and time with the last that it saw, once a second and before it confirms a command. A file that has changed is merged like any other copy, and written again if it lacks anything.
So a backup that is put back under a running gateway adds its keys, and revives none.

## Test

`tests/agent/test_key_store.py`, and `test_a_lone_gateway_writes_its_keys_again_if_they_are_deleted_while_it_runs` in `tests/agent/test_keys.py`.

## Cost

Up to 256 calls of `stat` a second, in a thread, and one read of each shard after it is written.
