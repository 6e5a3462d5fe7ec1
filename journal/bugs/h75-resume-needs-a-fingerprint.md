# H75: A stream whose prompt was cut to a small cache cannot be resumed by its tokens alone

State: mended. The promise was narrowed, since no fix can exist

## How it showed

Under `truncate_prompt_tokens: -1`, such a `resume` gets a 400 even if the cache never changed. At `7e9898e3` it was served. The audit restored the two cases, since P26 was not restated.

## Cause

It is the cost of mending [W75](w75-resume-of-a-cut-prompt.md), which gave wrong tokens: nothing records that a cache held the model's whole context for a while.

## Fix

One was made, and undone. The accounts name each answer by its prompt as it was cut, so a `resume` could be given the cut of the one such answer that they knew.
But they cannot tell it from an identical request that began on another cluster, or just before its gateway died. That resume got the wrong prompt, and a 200.
It also broke P169, which promises this 400. P26 and P169 cannot both hold here, and we keep the one that never answers wrongly.

P26 [now says](../resume-by-tokens-alone.md) that under `-1` a `resume` needs its `system_fingerprint`, whatever sizes the cache has had.

## Test

`tests/gateway/test_truncation.py` expects the 400.

## Cost

A prompt that was never cut needs the fingerprint too.
