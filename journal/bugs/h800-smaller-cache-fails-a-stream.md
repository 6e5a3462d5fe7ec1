# H800: A smaller KV cache on the only ring failed an open stream

State: mended

## How it showed

An independent test of the core found it. After `relay config set kv-cache-tokens=8192 --yes`, a stream of 8,300 tokens ended `stalled` (P246).

## Cause

The fix of [H571](h571-setting-waits-for-a-long-stream.md) moved streams to any pool with the same tokens, whatever it could hold.

## Fix

The step that moves the names works out the new ring's cache from its machines. If that holds a shorter context than the old ring's, the streams finish first, and the command says so beforehand.

## Test

`test_streams_follow_the_only_ring_to_new_settings_only_if_its_cache_holds_any_of_them`.

## Cost

In such a change, new requests wait for the open streams, even for those that would have fitted.
