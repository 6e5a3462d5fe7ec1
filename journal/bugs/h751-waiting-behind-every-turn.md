# H751: A request waited for as long as its tenant's long stream kept being preempted

State: mended

## How it showed

A run of fresh seeds. In `python -m tools simulate --seed 30000349`, at `016664c2`, an accepted request that needed 3 pages of 12 waited 47 s on a healed ring, and ended `stalled`.

## Cause

A tenant's preempted streams go before its requests that have not begun. Its long stream took turns at the cache with another tenant's. So it was always either running and protected, or preempted and first in line,
and the oldest waiter never had a claim that it could use.

## Fix

A waiter gives way to each of its tenant's streams for one turn. After that the older goes first. With only this change, that seed passes at that commit.

## Test

`tests/ring/test_page_waiters.py`.

## Cost

A stream that is preempted a second time may wait one more turn, for an older request of its own tenant.
