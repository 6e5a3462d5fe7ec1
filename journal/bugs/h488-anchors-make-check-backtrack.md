# H488: `\A` and `\z` made the final check backtrack

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. Under `\A(\w+\s?)+\z` in an `anyOf`, a valid answer got `too_costly`.

## Cause

Both were spelled as lookarounds, which the validator's linear engine lacks.

## Fix

They are spelled `^` and `$`, unless a flag comes before them.

## Test

`test_anchors_need_no_lookaround_under_which_the_check_would_backtrack`, in `tests/gateway/test_guide_and_check.py`.

## Cost

After a flag such as `(?m)` they are still lookarounds.
