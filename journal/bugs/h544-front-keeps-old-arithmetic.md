# H544: A front uses no core once every core's arithmetic has changed

State: open

## How it showed

A review of what the journal admits found it, in [fronts](../fronts.md). Nobody has met it: arithmetic is meant to change only with the edition. The front logs `core passed over`, and a restart mends it.

## Cause

A front takes that part of its fingerprint from its first core, and keeps it, so that no stream mixes two kinds of tokens.

## Fix

None was tried. A front with no stream could take the new one.

## Test

`tests/known_issues/test_outages.py` has an expected failure.

## Cost

None.
