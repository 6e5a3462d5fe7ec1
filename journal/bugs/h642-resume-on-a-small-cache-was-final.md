# H642: a resume after `cache_too_small` got a final 400

State: mended.

## How it showed

The audit's new `smaller-spare` ended a stream with `cache_too_small`, which says to try again. Its client resumed at once, and was told that its prompt was too long, with `should_retry: false`. So it gave up, though the larger worker was on its way back.

## Cause

A resume that fits no ring was refused like a new request.

## Fix

It gets a 503 `cache_too_small`, whether its tokens or its prompt alone pass the cache.

## Test

`test_a_new_setting_does_not_make_a_cut_answer_look_finished`, in `tests/agent/test_shrunken_cache.py`.

## Cost

If no larger ring comes, Relay's own client raises only after `patience_s`.
