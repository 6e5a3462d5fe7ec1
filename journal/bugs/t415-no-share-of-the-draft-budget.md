# T415: A tenant whose output is perfectly predictable takes most of the draft budget

State: open

## How it showed

From a review of this journal. In the simulator, beside 100 such streams, another tenant's ran at 7.4 tokens a second, against 5.5 with speculation off.

## Cause

The budget goes to the likeliest drafts, and has no share for each tenant.

## Fix

None yet. Nobody is stopped, or falls below the speed of speculation off.

## Test

`tests/known_issues/test_neighbours.py` is expected to fail.

## Cost

None.
