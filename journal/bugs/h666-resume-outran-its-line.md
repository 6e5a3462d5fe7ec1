# H666: A chat that was resumed at once on another gateway ended `cache_too_small`

State: mended. It was never released.

## How it showed

Found by an independent test of [W391](w391-tokens-alone-on-a-smaller-cluster.md)'s fix, with no fault. After a pause of 5 s the same `resume` ended `length`.

## Cause

The answer's line of usage had not yet been copied to that gateway.

## Fix

A `resume` whose answer is unknown asks again for 5 s.

## Test

The last of `tests/gateway/test_resume_checks.py`.

## Cost

One that began on another cluster, and may fill the cache, starts 5 s later. With thousands of open streams, lines are copied less often, and the error can still come.
