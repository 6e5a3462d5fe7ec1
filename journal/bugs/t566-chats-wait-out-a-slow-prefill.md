# T566: Chats wait out the prefill of a prompt that needs nearly all of the KV cache

State: open

## How it showed

[T22](t22-chats-wait-behind-a-large-prompt.md) left it. On a slow ring that prefill takes minutes, and P76 says that no chat waits behind a long prompt.

## Cause

The prompt is granted all its pages as it starts, and keeps them until its first token. None are left for a chat.

## Fix

None was tried. If chats could preempt the prefill, they would evict its pages, and it might never end: that was [H1](h1-large-request-starves.md).
Lending chats the pages that the prefill has yet to reach would help, but for its last part. Until then, give the ring more memory than its longest prompt needs.

## Test

`test_no_chat_waits_long_behind_a_prompt_that_needs_most_of_a_slow_rings_cache` is expected to fail.
