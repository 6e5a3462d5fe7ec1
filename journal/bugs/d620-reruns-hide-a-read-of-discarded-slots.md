# D620: the simulator hardly noticed a stage that read discarded slots

State: mended

## How it showed

The planted bug “rollback off by one” was caught by only 5 of 200 seeds, and its test took five minutes.

## Cause

Discarded slots are filled with NaN, but a stream that meets a NaN is run again, and its tokens are then right.

## Fix

A run fails if any stage meets a NaN before one has been planted.

## Test

`test_a_planted_bug_is_caught` in `tests/simulator/test_seeds.py`.

## Cost

None.
