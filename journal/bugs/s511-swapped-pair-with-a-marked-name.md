# S511: `key-bank sk-…` made the tenant's name a key

State: mended

## How it showed

An independent test of the fix of S305 imported that line, which 0.5 had refused. It was never released.

## Cause

A first word with `key`, `token`, `secret` or `sk` in it was always believed.

## Fix

It is not if it is made of words, and the second is a generated `sk-` key or has a long random run.

## Test

`test_a_title_a_header_or_a_muddled_pair_is_never_a_key` in `tests/gateway/test_keys_file.py`.

## Cost

None.
