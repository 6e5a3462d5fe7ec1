# W2120: Only start-up kept large biases from the 8-bit KV cache

State: mended.

## How it showed

By reading. `relay reference --kv-cache-dtype int8` decoded a model that `relay serve` refuses. `relay distill` sampled every model with that cache, unasked,
so a drafter would have learned from spoiled text. A sibling took the served model's cache, whatever its own biases. No served token was wrong.

## Fix

The reference refuses as start-up does. Relay itself never chooses the cache for a model whose keys have biases, as it never advised it for one.

## Test

`tests/model/test_cache_dtype.py`.

## Cost

Such a sibling, or teacher, has a cache of twice the size even if its biases are small.
