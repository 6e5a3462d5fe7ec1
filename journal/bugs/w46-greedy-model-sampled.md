# W46: A model that asks for greedy output was sampled, and its limit on output was ignored

State: mended

## How it showed

With `do_sample: false` and `max_new_tokens: 12` in `generation_config.json`, two seeds gave two long replies. A temperature in quotes was dropped without a word.

## Cause

Six fields were read, and whatever else the file had was passed over.

## Fix

Both fields are defaults, which a request or the operator overrules. Start-up names each field that it ignores.

## Test

`tests/gateway/test_sampling_defaults.py`.

## Cost

Such models give other tokens to a request with no temperature, and end with `length` where a request has no limit.
