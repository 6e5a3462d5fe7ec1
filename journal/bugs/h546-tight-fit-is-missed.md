# H546: Many unlike machines that only just hold the model may form no ring

State: open

## How it showed

A review of what the journal admits found it. With no byte to spare, three drawn sets of ten machines formed a ring, and none of twelve to 24 did. The gateway says that the model does not fit.

## Cause

The search for an order stops after 4,096 tries, since it runs on a core's event loop.

## Fix

None was tried. The orders grow exponentially, so any bound misses some.

## Test

`tests/known_issues/test_outages.py` has an expected failure.

## Cost

None.
