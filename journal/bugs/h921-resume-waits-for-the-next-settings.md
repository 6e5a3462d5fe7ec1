# H921: A resume went to a smaller KV cache, while the old ring could serve it

State: mended

## How it showed

An independent test of the fix of [H831](h831-resume-refused-while-the-old-model-finishes.md) found it. During `relay config set kv-cache-tokens=8192 --yes`, a long resume with its fingerprint failed (P167). It ended `unavailable` with one ring, and `cache_too_small` with two.

## Cause

Both specs have that fingerprint, and the one with the name was chosen. Its streams never run in the retiring pool.

## Fix

One that is up is preferred, and then the one with the longer context. The old spec's streams may run in either pool, so the resume begins in the new one if it fits, and moves when that is full ([H922](h922-old-pool-closes-under-a-long-stream.md)).

## Test

`test_of_two_that_give_the_same_tokens_it_goes_to_one_that_serves_the_longest_context`.

## Cost

The change waits for that stream too.
