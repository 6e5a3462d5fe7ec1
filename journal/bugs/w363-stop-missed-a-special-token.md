# W363: A stop string never matched a special token

State: mended.

## How it showed

Found by an independent test of the clients. SmolLM2 wrote the stop `<|im_start|>`, and went on to `length`.

## Cause

Special tokens were skipped before stops were sought.

## Fix

One whose text is in a stop is sought with the rest, and is taken out of the text afterwards.

## Test

`tests/gateway/test_hidden_stops.py`.

## Cost

A stop that is only a part of a skipped token's text still does not match it.
