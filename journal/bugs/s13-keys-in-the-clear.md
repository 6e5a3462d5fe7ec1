# S13: API keys lay in the clear in four files of every gateway

State: mended

## How it showed

Found by searching a real state folder of 0.4 for a key. It was in `roster.json`, `api-keys` and two `keys-taken-*.json`, and so in every backup of any gateway.

## Cause

Relay wrote other gateways' keys back into `api-keys`, and so had to keep and share the keys themselves.

## Fix

Nothing is written back, so only digests are kept. The migration rewrites or deletes those files, but for `api-keys`, which it renames for its operator to delete. See [API keys](../api-keys.md).

## Test

`test_a_folder_opens_whole_with_no_key_left_in_the_clear` in `tests/agent/test_old_keys.py`. `tests/agent/test_serving_alone.py` searches a running gateway's folder.

## Cost

A lost key cannot be read back: make another. An imported key that is short can be guessed from its digest, and `import` says so.
