# W40: A stream that was resumed after a change of `--max-model-len` was of another prompt

State: mended

## How it showed

Found by a tester of the operator's tools. With `truncate_prompt_tokens: -1`, the resumed request was cut to 964 tokens and not 452. It had the old `system_fingerprint`, and got a 200 (P2).

## Cause

The limit decides where a prompt is cut and where a reply ends, but was not in the fingerprint.

## Fix

It is a part of a gateway's fingerprint, `context`.

## Test

The last of `tests/control/test_fingerprint.py`.

## Cost

After such a change no stream can be resumed with its old `system_fingerprint`, even one that the limit never touched. Gateways with different limits refuse each other.
