# H661: An earlier, shorter request made a resumed chat end `cache_too_small`

State: mended. It was never released.

## How it showed

Found by an independent test of [W391](w391-tokens-alone-on-a-smaller-cluster.md)'s fix. The cache had never changed.

## Cause

No cache could end the shorter one, which was taken to mean that the answer was owed the whole context.

## Fix

That of [W662](w662-resume-took-a-shorter-requests-prompt.md).

## Test

A `resume` [no longer asks the accounts](../resume-by-tokens-alone.md), so this code and its test are gone.

## Cost

None.
