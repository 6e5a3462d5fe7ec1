# W587: A late or stray result was shown as another call's

State: mended

## How it showed

Found by an independent test of the clients. It took a result after a later reply in words, one with an unknown id among others, or a late one under Kimi K2.

## Cause

A late result was labelled only directly after other calls. An unknown id stopped the sorting. Kimi's ids repeat in each turn, and were given before results were matched.

## Fix

Such a result is labelled, unless it answers the last call and that was made alone. Under Kimi that is done before the ids change.

## Test

`test_a_result_that_would_stand_as_another_calls_is_labelled`, in `tests/gateway/test_rewording.py`.

## Cost

Other prompts for such histories.
