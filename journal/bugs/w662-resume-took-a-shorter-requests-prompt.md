# W662: A `resume` by tokens alone went on from the uncut prompt of a shorter request

State: mended. It was never released.

## How it showed

Found by an independent test of [W391](w391-tokens-alone-on-a-smaller-cluster.md)'s fix. One prompt was sent with a small `max_tokens`, and then with one that had it cut. That answer was resumed at once on another gateway, which knew only of the first.

## Cause

The accounts name an answer by its prompt and seed, and not by its limit.

## Fix

Each line has its `max_tokens`, and only those with the same count.

## Test

A `resume` [no longer asks the accounts](../resume-by-tokens-alone.md), so this code and its test are gone.

## Cost

None. If the very same request was also served under another size of cache, and only that one's line has arrived, the `resume` is taken for that one's. Its tokens must still be that one's too.
