# T50: Two stages lost just as twins form stall streams for 3 s

State: open

## How it showed

In virtual time, in a case of [T48](t48-twins-slower-than-spares.md)'s test: 3.0 s, where P42 allows 2.5.

## Cause

For 1.5 s a new ring's stages are suspected later than others, since their links may not be open yet.

## Fix

None yet.

## Test

The last case of `test_twins_made_of_spares_that_each_lose_a_stage_are_merged_at_once` is expected to fail.

## Cost

None.
