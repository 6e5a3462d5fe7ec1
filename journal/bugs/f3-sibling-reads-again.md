# F3: A sibling beside a small KV cache halved the speed

State: mended. The sibling's cache counts the slots that it uses, and all its reading is paid for.

## How it showed

24 streams in a cache of 8,192 tokens ran at 0.51 of off, in virtual time. Found in the review of `bdec4ca`.

## Cause

The sibling's cache counted 512 slots of tree for each stream, so it evicted them and read them again, each time with a new allowance.

## Fix

`speculation/drafters/path_cache.py` counts the most slots that a stream has reached. Reading comes out of [the ledger](../ledger.md), which opening
a stream again does not refill. So a cache that is truly too small stops speculation, and does not thrash.

A large draft model that catches up after a small step could also trip the worker's watchdog, which now counts its rows.

## Test

`tests/simulator/test_speculation_budget.py` has the case, and one in which a good sibling must still gain there. `tests/simulator/test_floor_at_random.py` draws
caches that only just hold their streams. The watchdog's is in `tests/simulator/test_stalls.py`.

## Cost

As for [F6](f6-reading-is-not-priced.md).
