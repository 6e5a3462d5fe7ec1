# H821: A resume with no token yet got a final 400 on a smaller cache

State: mended

## How it showed

An independent test of the clients found it. A stream was resumed with its fingerprint and no token, after the KV cache had shrunk. It got `context_length_exceeded`, where one with a token gets a 503 `cache_too_small`.

## Cause

The fix of [H642](h642-resume-on-a-small-cache-was-final.md) knew a resume by its tokens.

## Fix

A fingerprint also shows that an answer has begun. All three checks of room ask `ParsedRequest.has_begun`.

## Test

The last two of `tests/gateway/test_truncation.py`.

## Cost

If no larger ring comes, a client goes on asking until its patience ends.
