# H921: A resume waited for the next settings, while the old ring could serve it

State: mended

## How it showed

An independent test of the fix of [H831](h831-resume-refused-while-the-old-model-finishes.md) found it. During `relay config set kv-cache-tokens=8192 --yes` on the only ring, a long resume with its fingerprint ended `unavailable` (P167).

## Cause

Both specs have that fingerprint, and the one with the name was chosen, though it had no ring.

## Fix

One that is up is preferred.

## Test

`test_of_two_that_give_the_same_tokens_it_goes_to_one_that_serves`.

## Cost

The change waits for that stream too.
