# H75: A stream whose prompt was cut to a small cache cannot be resumed by its tokens alone

State: mended

## How it showed

Under `truncate_prompt_tokens: -1`, such a `resume` gets a 400 even if the cache never changed. At `7e9898e3` it was served. The audit restored the two cases, since P26 was not restated.

## Cause

It is the cost of mending [W75](w75-resume-of-a-cut-prompt.md), which gave wrong tokens: nothing records that a cache held the model's whole context for a while.

## Fix

The accounts name each answer by its prompt as it was cut ([W391](w391-tokens-alone-on-a-smaller-cluster.md)). The prompt is cut to each size that the cluster has recorded. If just one of those answers is known, the `resume` is of that one.

## Test

The last two of `tests/gateway/test_truncation.py`, and the second of `tests/agent/test_shrunken_cache.py`.

## Cost

If none is known, or the same request was served under two sizes, it still gets the 400.
