# H323: a stage went to, or stayed on, a spare that failed its streams

State: mended

## How it showed

An independent test of the core. `relay drain` gave a healthy worker's stage to a spare that held 9,680 tokens, and a stream of 11,000 ended `cache_too_small`.
After a pause of 3 s the same happened, while the larger machine stood idle and short requests kept the ring busy.

## Cause

Any spare counted as better than a draining worker, even one that could stay. And a larger worker got its stage back only on an idle ring, since the planner was never told that a stream was waiting for it.

## Fix

A gateway says in its record that it has a stream which no cache holds. While one does, a larger spare takes over and the cache grows at once.
A worker that can stay gives way to a spare that would shorten the context only on an idle ring.

## Test

The last two of `tests/simulator/test_cache_limits.py`.

## Cost

The ring's other streams pause while its cache grows. `relay drain` towards a smaller spare waits for an idle ring, and so can run out of time on a busy one. SIGTERM still hands over to such a spare.
