# T48: Twins that were made of spares recovered from two losses later than spares would

State: mended

## How it showed

With a stage of each twin killed at once, real streams stalled for 4.0 s. In virtual time, two lost stages with spares cost 1.9 s.

## Cause

Broken rings are merged only after 3 s, since a dissolved ring's caches are lost. But a twin's stage has the other's pages.

## Fix

Such twins are merged at once.

## Test

`test_twins_made_of_spares_that_each_lose_a_stage_are_merged_at_once`.

## Cost

None. In the first 1.5 s after a twin has formed its stages are suspected later, and the stall is up to 3.0 s, where it was 6.0.
