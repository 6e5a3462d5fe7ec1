# T22: Where the KV cache is small, chats can wait over 15 s behind a large prompt

State: open

## How it showed

Found by the audit's `large-request`, with seed 91. Two requests of 500 tokens waited 18 s for their first token (P76). With seed 92 none waited over 12 s.

## Cause

It is the cost of [H1](h1-large-request-starves.md)'s fix. A large request's claim shuts small ones out for up to 15 s, and it then holds the pages that they need.

## Fix

None was tried. Both cannot run at once, so shorter turns would preempt more streams, and letting the chats pass would bring H1 back.

## Test

`test_no_chat_waits_long_behind_a_prompt_that_needs_most_of_the_cache` in `tests/known_issues/test_tenants.py` is expected to fail.

## Cost

None.
