# W350: a prompt's scores came from two models

State: mended

## How it showed

An independent test of the core. A stream broke among its prompt's scores, the weights changed, and its `committed` was resumed with a 200.

## Cause

That `committed` had no fingerprint, and no token to check.

## Fix

It has the fingerprint ([W331](w331-resume-mixed-two-models.md)). Without one, such a `resume` is refused wherever tokens would have been checked.

## Test

`test_a_prompts_scores_are_not_resumed_unchecked_where_another_model_may_have_begun_them`.

## Cost

None.
