# H3044: A slow disk on the only gateway still stops repairs

State: open. Found by an independent review of assumptions and guards.

## How it showed

With syncs of 5 s, a stage that had a spare cost 11.6 s. With syncs of 30 s the stream ended `stalled` (P41, P9).

## Cause

Every call of a coordinator to etcd passes through its agent's event loop, and the agent syncs files there. `Follower.run` does so four times a second, since `write_whole` syncs the folder even if nothing has changed. `Gossiper.merge` and `note_gateways` do too.

## Fix

Proposed: one thread writes the latest content of each file, and `Watched.publish` does nothing if the file already has its text.

## Test

Expected to fail in `tests/known_issues/test_gateways.py`, for `Follower`.
