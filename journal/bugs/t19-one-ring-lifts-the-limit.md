# T19: One ring with no limit for recovery lifted it on all

State: mended. The limit, this fix and its test have since gone: see [the fair queue](../fair-queue.md).

## How it showed

Found by reading, and then in virtual time. Under `--max-queue-s 10`, a flood of long answers came to a large ring and one whose KV cache held 40 streams.
The large one took 860 and nothing was refused, so [a lost stage](t9-floods-that-were-not-seen.md) would have stalled them for far over 12 s.

## Cause

A request [keeps the place that it came to](t10-accepted-and-then-full.md). The small ring never reached 300 streams, so it had no limit, and every request seemed to have a place.
It then kept that place on any ring.

## Fix

A request that is accepted for one ring's room is still held to the limits that others had as it came (`Record.limited_on`). And a ring whose KV cache has no room for it is left out of
the forecast, unless all are so. The large ring now takes 305.

## Test

`test_a_small_ring_that_has_no_limit_lets_no_flood_past_that_of_a_large_one`, in `tests/simulator/test_recovery_limit.py`.

## Cost

Such a flood is refused, as on one ring. In that run one of about 350 accepted requests ended with `full`. With a single ring nothing has changed.
