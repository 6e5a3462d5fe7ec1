# H323: a stage went to, or stayed on, a spare that failed its streams

State: mended

## How it showed

An independent test of the core. `relay drain` gave a healthy worker's stage to a spare that held 9,680 tokens, and a stream of 11,000 ended `cache_too_small`.
After a pause of 3 s the same happened, while the larger machine stood idle and short requests kept the ring busy.

## Cause

Any spare counted as better than a draining worker, even one that could stay. And a larger worker got its stage back only on an idle ring, since the planner was never told that a stream was waiting for it.

## Fix

A gateway says in its record that it has a stream which no cache holds. While one does, a larger spare takes over and the cache grows at once.
A worker that can stay gives way to a smaller spare only once no open stream could outgrow it ([T475](t475-drain-waited-for-an-idle-ring.md)).

## Test

Those of a busy ring and of a drained worker, in `tests/simulator/test_cache_limits.py`.

## Cost

The ring's other streams pause while its cache grows. `relay drain` towards a smaller spare can run out of time if long streams keep coming. SIGTERM still hands over to such a spare.
