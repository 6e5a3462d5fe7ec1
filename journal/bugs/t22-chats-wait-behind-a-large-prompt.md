# T22: Where the KV cache is small, chats can wait over 15 s behind a large prompt

State: mended. A claim shuts small requests out for 4 s, and its turn is 8 s, where each was 15.

## How it showed

Found by the audit's `large-request`, with seed 91. Two requests of 500 tokens waited 18 s for their first token (P76). With seed 92 none waited over 12 s.

## Cause

It is the cost of [H1](h1-large-request-starves.md)'s fix. A large request's claim shuts small ones out for up to 15 s, and it then holds the pages that they need.

## Fix

Both cannot run at once, so they take shorter turns. Most of the wait was for one small stream to end by itself, while the cache stood nearly empty.
It is now preempted after 4 s (`DRAIN_S`). A chat waits 12 s and the large prompt's prefill, or twice that prefill and 4 s if that is longer.

## Test

`test_no_chat_waits_long_behind_a_prompt_that_needs_most_of_the_cache`, and the test after it, in `tests/simulator/test_progress.py`. H1's tests there are unchanged.

## Cost

A large request with a long answer is preempted about twice as often. On a slow ring, where its prefill takes minutes, chats still wait for that.
