# W493: Identical streams that each broke twice were billed too much

State: mended

## How it showed

Found by an independent test of the accounts. Eight streams with one prompt and seed were billed 2,262 output tokens for 1,920.

## Cause

A resume may follow another stream's resume, which has its tokens too. Several are then chained to one choice, which is forgiven only its own length of repeated tokens.

## Fix

Identical choices that were resumed share their allowance of repeated tokens. Their total is then the same whichever of them each resume is given to. A resume that [names its answer](w381-an-abandoned-twin-is-not-billed.md) is given to no other.

## Test

`test_identical_streams_that_each_break_twice_are_billed_their_lengths` and the next, in `tests/gateway/test_billing.py`. Without the fix, that one failed on 116 of 200 seeds, and with it on none.

## Cost

None. No more is forgiven in all than those choices' lengths.
