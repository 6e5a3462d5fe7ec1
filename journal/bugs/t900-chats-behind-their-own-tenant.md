# T900: Chats can wait over 15 s behind their own tenant's large request

State: open

## How it showed

The audit's `large-request`, with seed 8307, saw a first token after 15.38 s, where P76 allows 15. Three more runs of that seed saw 8.4 to 9.3 s, so the failing run itself was not traced.
The same load in virtual time misses in 6 of 16 seeds, by up to 21.5 s.

## Cause

In the four misses that were traced, no page was lent ([T566](t566-chats-wait-out-a-slow-prefill.md)), and the late chats had the large request's tenant.
A chat's claim cannot preempt an older and larger stream of its own tenant, even after that stream's turn. And once the large one is preempted, its tenant's chats wait behind it while half of the cache is free.

## Fix

None is in place. We tried letting a chat pass its tenant's preempted large stream, and letting its claim preempt one whose turn is over.
In 48 seeds the longest wait was then 13.7 s, and the slowest large request took 54 s. The audit's `large-request` and `preempt` kept their promises.

But it starves the large stream when its tenant floods the ring. The chats that pass it fill the cache, outgrow it and are preempted. They have then waited longer than it has, so their claims go first.
A second attempt let chats pass it for only 5 s, and preempt it only once it had run for as long as its prefill took. That was no cure, so neither was kept.

| in virtual time, with 160 pages | now | first attempt | second |
|---|---|---|---|
| A chat's longest wait, with one of 15 tokens each second, s | 53 | 12.4 | 15.4 |
| The large stream's longest pause, with a chat of 600 tokens every 2 s, s | 13 | 96 | 96 |
| That stream ends after, s | 76 | 249 | 249 |

A fix must also give the large stream its next turn ahead of the chats that passed it. And neither attempt helps beside a large request that started with no claim, since that has no turn to end.

## Test

`test_no_chat_waits_long_behind_its_own_tenants_large_request` is expected to fail.
`test_a_large_stream_goes_on_though_its_own_tenants_chats_would_outgrow_the_cache` passes, and fails with the second attempt.
