# W43: A spare read the tokenizer again, unchecked, and its grammars chose other tokens

State: mended

## How it showed

Found by a tester of the operator's tools. `tokenizer.json` was updated under a running spare, which then took a ring's last stage. A request with a regex got other
tokens, with a 200 and the same `system_fingerprint`. If the file was damaged instead, every grammar failed.

## Cause

The fingerprint read the tokenizer at the start, and grammars read it again when first needed.

## Fix

A checkpoint keeps what it first read, compressed, and both use that.

## Test

`test_grammars_use_the_tokenizer_that_is_in_the_fingerprint` in `tests/agent/test_damaged_files.py`.

## Cost

Each node holds the compressed tokenizer: a few MB for the largest.
