# W1700: Start-up advised an 8-bit KV cache for models that it may spoil

State: mended.

## How it showed

For any model of floats, start-up advised `--kv-cache-dtype int8`, and said that it changes tokens about as much as Q8_0 does. That was measured only on SmolLM2.
Qwen2.5's keys are reported to have biases in the hundreds. No such model could be had, so we gave four of a random head's 128 dimensions a bias, in `tests/model/specification.py`:

| bias of keys, of queries | attention's error with 16 bits | with 8 |
|---|---|---|
| 0, 0 | 0.2% | 3% |
| 100, 1 | 0.3% | 9% |
| 100, 10 | 0.3% | 19% |
| 400, 30 | 2% | 79% |

It also advised the option where it was already given, and for heads whose width it refuses.

## Cause

A head has one scale, which a large bias takes up. The rotation spreads the bias, but does not shrink it.

## Fix

Keys lose their biases before they are rounded, and their dimensions are evened out ([the design](../int8-kv-cache.md#keys-with-large-biases-or-gains)).
Start-up refuses the option if too much of a bias is left.

An independent test of 0.7 gave SmolLM2-135M's keys biases of 300. The 8-bit cache then changed 26.6% of its likeliest tokens, and its perplexity by 17.4%. Now it changes 1.0% and 0.1%, as with no biases.

## Test

`tests/model/test_cache_dtype.py`.

## Cost

No trained model with biases could be measured, so start-up does not advise the option for one.
