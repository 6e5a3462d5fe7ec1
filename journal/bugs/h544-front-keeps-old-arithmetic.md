# H544: A front uses no core once every core's arithmetic has changed

State: mended

## How it showed

A review of what the journal admits found it, in [fronts](../fronts.md). Nobody has met it: arithmetic is meant to change only with the edition. The front logs `core passed over`, and a restart mends it.

## Cause

A front takes that part of its fingerprint from its first core, and keeps it, so that no stream mixes two kinds of tokens.

## Fix

Once the only cores that are ready have other arithmetic, and no stream has tokens of the old, the front opens the model afresh. The old one keeps its fingerprint until its last request has ended.

## Test

`tests/gateway/test_new_arithmetic.py`. It was not tried with two real builds.

## Cost

None. A core that is lost is still awaited for 15 s first.
