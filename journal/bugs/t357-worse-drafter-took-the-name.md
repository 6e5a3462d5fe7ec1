# T357: the worse drafter got the name

State: mended

## How it showed

An independent test of the core distilled for a second with another `--stages`. The result, with a hit rate of 0.26, displaced the toy's own, which has 0.48 on that split.

## Cause

Only drafters of one split were compared, though any can draft on any split.

## Fix

The one that is there is tried on the same text and split, whichever it was fitted to.

## Test

`test_distilling_destroys_no_drafter_and_the_better_has_the_name`.

## Cost

None.
