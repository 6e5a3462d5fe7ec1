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
In 48 seeds the longest wait was then 13.7 s, and the slowest large request took 54 s. The audit's `large-request` and `preempt` kept their promises. Time ran out before `flood` and fresh random seeds, so it was not kept.

## Test

`test_no_chat_waits_long_behind_its_own_tenants_large_request` is expected to fail.
