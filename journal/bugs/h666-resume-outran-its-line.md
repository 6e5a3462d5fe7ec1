# H666: A chat that was resumed at once on another gateway ended `cache_too_small`

State: mended. It was never released.

## How it showed

Found by an independent test of [W391](w391-tokens-alone-on-a-smaller-cluster.md)'s fix, with no fault. After a pause of 5 s the same `resume` ended `length`.

## Cause

The answer's line of usage had not yet been copied to that gateway.

## Fix

A `resume` whose answer is unknown asks again for 5 s.

## Test

A `resume` [no longer asks the accounts](../resume-by-tokens-alone.md), so this code and its test are gone. Such a chat ends `cache_too_small` unless it sends its fingerprint.

## Cost

One that began on another cluster, and may fill the cache, starts 5 s later. With thousands of open streams, lines are copied less often, and the error can still come.
