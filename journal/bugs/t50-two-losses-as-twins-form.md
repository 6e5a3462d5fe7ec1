# T50: Two stages lost just as twins form stall streams for 3 s

State: mended

## How it showed

In virtual time, in a case of [T48](t48-twins-slower-than-spares.md)'s test: 3.0 s, where P42 allows 2.5.

## Cause

For 1.5 s a new ring's stages are suspected later than others, since their links may not be open yet. Until one was, the new twin counted as sound, so the broken ring could not take back the workers that had been its spares a moment before.

## Fix

A twin of spares that has never answered, and has a worker that the gateway does not hear, is dissolved when the other ring breaks (`release_unstarted_twin`). We left the 1.5 s alone, since every new ring relies on it.

## Test

The last two cases of `test_twins_made_of_spares_that_each_lose_a_stage_are_merged_at_once`.

## Cost

None.
