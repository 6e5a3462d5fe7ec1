# H543: After an interrupted update from the Hub, an offline start failed

State: mended

## How it showed

A review of what the journal admits found it. The old model was whole in the cache, but only `@COMMIT` would open it.

## Cause

The Hub's library moves the cache's branch before it fetches the new commit's files.

## Fix

Files are fetched by commit, and the branch is asked for only once they are all there.

## Test

`test_after_an_interrupted_update_an_offline_start_serves_the_last_whole_model`.

## Cost

One more look at the Hub in each start that reaches it. An interrupted `hf download` still moves the branch.
