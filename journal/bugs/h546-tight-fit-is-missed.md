# H546: Many unlike machines that only just hold the model may form no ring

State: partly mended

## How it showed

A review of what the journal admits found it. With no byte to spare, three drawn sets of ten machines formed a ring, and none of twelve to 24 did. The gateway says that the model does not fit.

## Cause

The search for an order is bounded, since it runs on a core's event loop. It goes depth first, so it spent all its tries behind one wasteful beginning.

## Fix

The search drops an order as soon as the machines that are left could not hold the layers that are left. If it finds none, a second search fills one machine after another,
and goes on from the 64 beginnings that have wasted the least memory. These are the rings formed, of 32 drawn sets with 0 to 6% of memory to spare.

| machines | 10 | 12 | 16 | 24 | 32 | 48 |
|---|---|---|---|---|---|---|
| at first | 32 | 10 | 2 | 0 | | |
| dropping hopeless orders | 32 | 32 | 25 | 12 | 8 | 8 |
| and the second search | 32 | 32 | 32 | 30 | 29 | 24 |

The orders still grow exponentially, so any bound misses some: keeping 512 beginnings found one more ring of 24, in six times as long.
The first search stays because it keeps survivors in their places. On 1,500 drawn sets of up to seven machines, the order is what it was.

## Test

The last two of `tests/control/test_unequal_machines.py`. One set of two dozen machines is expected to fail in `tests/known_issues/test_outages.py`.

## Cost

The first search has fewer tries above eight machines, so a tight ring of those may get another order than it would have. The slowest search takes 0.2 s for 24 machines, where it took 0.35, and 0.8 s for 48, where it took 0.65.
