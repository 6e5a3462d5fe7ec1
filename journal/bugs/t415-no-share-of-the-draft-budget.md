# T415: A tenant whose output is perfectly predictable takes most of the draft budget

State: mended

## How it showed

From a review of this journal. In the simulator, beside 100 such streams, another tenant's ran at 7.4 tokens a second, against 5.5 with speculation off.

## Cause

The budget goes to the likeliest drafts, and has no share for each tenant.

## Fix

A tenant that has most of a ring's streams weighs as if it had only as many as the rest (`speculation/tree/weights.py`). One that was given a greater weight than any other is left alone,
since a heavier stream is promised more drafts. The light tenant now runs at 18.3 tokens a second, against 18.6 alone.

Dividing *every* tenant's weight among its streams was tried first. But the tenants of `steady` differ in size, and its median fell from 2.85 to 2.38 times off.

## Test

`tests/simulator/test_draft_shares.py`.

## Cost

None on `steady` in virtual time: its median is 2.853 times off, and its slowest 1% 2.28, as before. The first stage goes through its streams once more as each begins or ends.

This bounds one tenant. Several that each have under half of the streams still get drafts by their numbers.
