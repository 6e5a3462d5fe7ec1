# H3295: On a ring that is short of pages, streams that lost their coordinator wait behind the whole queue

State: open. Found by an independent test of the fix for [H3021](h3021-running-streams-queue-again.md).

## How it showed

Two gateways shared a real ring with `--kv-cache-tokens 8192`. Each tenant kept one request open, of 400 tokens in and about 200 out. One coordinator was killed.
Its streams stopped in mid-answer for far longer than the aim of 10 s. None was wrong, and none failed.

| load | longest gaps of that gateway's streams |
|---|---|
| 60 tenants | 18.5 to 27 s, in all 8 |
| 160 tenants | 64 to 74 s, in all 5, of which 4 were still open as the run ended. 72 new requests began meanwhile |
| 160 tenants, and a cache of 131,072 tokens | 0.7 s at most, among 80 |

## Cause

A first stage frees the pages of a link that is lost, and the other gateway's requests take them at once. Only the coordinator knows that a carried stream `was_running`.
The ring learns just its `crowded_s`, which starts at its first refusal. So `PageWaiters` gives it the youngest claim, and the wait grows with the number of tenants that are waiting.

The simulator confirms it. Four carried streams entered `PageWaiters` with the time of the kill as their age, behind 27 requests that had not begun, and each started only when no older waiter was left.
Their gaps were 35 to 42 s. Without the kill the longest was 7.3 s.

## What failed

`Placer.start` was made to backdate `crowded_s` for a stream that was running, so that it had the oldest claim. In the simulator a longest gap of 49 s fell only to 28.
In one real run the carried streams waited 6.7 s at most, but two of the other gateway's then stood still for 68 s, which is [H3296](h3296-preempted-streams-wait-for-pages.md). The change was dropped.

## Fix

None yet. The proposal is to send `was_running` to the first stage, and to give such a stream the standing that H3296 proposes for a preempted one. The two must be mended together.

## Test

`test_streams_that_lose_their_coordinator_get_pages_before_the_requests_that_have_not_begun`, in `tests/known_issues/test_page_waits.py`, is expected to fail.
