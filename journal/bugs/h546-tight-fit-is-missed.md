# H546: Many unlike machines that only just hold the model may form no ring

State: partly mended

## How it showed

A review of what the journal admits found it. With no byte to spare, three drawn sets of ten machines formed a ring, and none of twelve to 24 did. The gateway says that the model does not fit.

## Cause

The search for an order stops after 4,096 tries, since it runs on a core's event loop.

## Fix

The search drops an order as soon as the machines that are left could not hold the layers that are left. These are the rings formed, of 32 drawn sets with 0 to 6% of memory to spare.

| machines | 10 | 12 | 16 | 24 |
|---|---|---|---|---|
| before | 32 | 10 | 2 | 0 |
| now | 32 | 32 | 25 | 12 |

The orders still grow exponentially, so any bound misses some.

## Test

The last of `tests/control/test_unequal_machines.py`. Two dozen machines are expected to fail in `tests/known_issues/test_outages.py`.

## Cost

None.
