# L783: a damaged header of a GGUF file replaced every sound copy

State: mended

## How it showed

An independent test of the operator's tools flipped one bit in the header on the machine of `relay serve`, and rebooted it. Both gateways then served other tokens, and deleted their sound copies.

## Cause

The fix of [L607](l607-reboot-spreads-damaged-weights.md) compared only tensors. A GGUF file's config and tokenizer are in its header.

## Fix

The headers of the files of weights are compared too.

## Test

`test_a_damaged_header_of_a_gguf_file_does_not_spread`.

## Cost

With several gateways, a header that was edited in place needs `relay model replace`, as weights do.
