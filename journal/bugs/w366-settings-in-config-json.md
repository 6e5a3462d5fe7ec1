# W366: sampling settings in `config.json` were dropped

State: mended

## How it showed

An independent test of the clients. In a folder with no `generation_config.json`, `do_sample: false` and `presence_penalty` had no effect, and `min_p` or `max_new_tokens` got the model refused.

## Cause

Only four settings were read there. `do_sample` had been left out because old versions of `transformers` wrote `false` whatever the maker meant.

## Fix

All are read. `do_sample: false` is passed over only beside `top_k: 50`, which those versions wrote with it.

## Test

`test_config_json_may_have_any_setting_of_that_file`.

## Cost

Such a model gets other tokens, and another fingerprint.
