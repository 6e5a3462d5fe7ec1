# T566: Chats wait out the prefill of a prompt that needs nearly all of the KV cache

State: mended

## How it showed

[T22](t22-chats-wait-behind-a-large-prompt.md) left it. On a slow ring that prefill takes minutes, and P76 says that no chat waits behind a long prompt.

## Cause

The prompt was granted all its pages as it started, and none were left for a chat. After its first token it kept them for as long again as its prefill had taken.

## Fix

A prompt that takes over 3 s lends the pages that it has yet to reach, and takes them back chunk by chunk, by preemption. So its own pages are never evicted, as they were in [H1](h1-large-request-starves.md).
It lends only once a chunk has been round, since a stage opens a sequence only with room for the whole prompt.

Its turn then lasts over 8 s only while another large request waits. Chats evict few of its pages, so it comes back quickly after them.

| in virtual time, with a prefill of a minute and a chat every 8 s | a chat's longest wait, s | the large request ends at, s |
|---|---|---|
| An answer of 20 tokens, with lending | 4 | 75 |
| Of 250 tokens, with lending alone | 28 | 90 |
| With the shorter turn too | 13 | 102 |
| The same on a hybrid model, which goes back to a saved state | 15 | 144 |

A chat can still wait for the prompt's last chunks and its 8 s, when the cache cannot hold both. That is [T22](t22-chats-wait-behind-a-large-prompt.md)'s wait, and does not grow with the prompt.

## Test

`tests/simulator/test_lent_pages.py`.

## Cost

A chat that is still running when its pages are taken back pauses in mid-answer, where it used to wait before it began. A large request with a long answer is preempted more often: see the table.
