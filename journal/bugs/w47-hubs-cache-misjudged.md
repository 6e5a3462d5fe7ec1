# W47: A Hub id was served without its chat template, or refused though its files were cached

State: mended

## How it showed

Another program had left a model in the cache without `tokenizer_config.json`. Relay served it with no template, with the network up. Offline, it refused
a cache that lacked only files which it never reads. An error of the library's HTTP client was a traceback.

## Cause

The cache was tried first, and any folder that opened was taken for whole. Files were asked for by patterns, such as `*.json`.

## Fix

The Hub is asked first, and for the files that will be read, by name. An id may have `@REVISION`. Any failure is one line.

## Test

`tests/model/test_hub.py`, with a Hub on loopback.

## Cost

Each start asks the Hub, for up to 10 s if it is silent. A first start takes the latest commit: see [W76](w76-restart-changes-the-model.md).
