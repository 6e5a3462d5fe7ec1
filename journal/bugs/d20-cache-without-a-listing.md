# D20: Offline, a model was served without files that it may have had, and without a word

State: mended.

## How it showed

A cache that was filled file by file lacked `generation_config.json`, and the model was served with other defaults. And a model that has no `tokenizer_config.json` was refused offline, though Relay itself had fetched all of it.

## Cause

Relay did not ask what the cache knows of absent files.

## Fix

It asks for the cached listing, and else for the library's records of files that do not exist, which `transformers` leaves. Start-up names each file that neither accounts for.

Refusing such a cache was not chosen. A whole download by an older library has neither record, and must work offline. What is left is a cache whose files someone picked, and that is served as a folder of them would be.

## Test

`test_without_the_hub_a_file_that_the_model_may_have_is_named` and the next, in `tests/model/test_hub.py`.

## Cost

Until a start reaches the Hub, nobody can tell whether the model has such a file.
