# T415: A tenant whose output is perfectly predictable takes most of the draft budget

State: open

## How it showed

From a review of this journal. In the simulator, beside 100 such streams, another tenant's ran at 7.4 tokens a second, against 5.5 with speculation off.

## Cause

The budget goes to the likeliest drafts, and has no share for each tenant.

## Fix

None yet. Nobody is stopped, or falls below the speed of speculation off.

Dividing each tenant's weight among its streams was tried. The light tenant then ran at 18.3 tokens a second, against 18.6 alone, and the test passed.
But the tenants of `steady` differ in size. Its median fell from 2.85 to 2.38 times off, and its slowest 1% from 2.28 to 1.55. It was not kept.
A limit on only the tenant that has most of a ring's streams has not been tried.

## Test

`tests/known_issues/test_neighbours.py` is expected to fail.

## Cost

None.
