# L830: a damaged first part of a split GGUF model still spread

State: mended

## How it showed

An independent test of the fix of [L783](l783-damaged-gguf-header-spread.md) found it.

## Cause

Only files with tensors were compared, and a first part may have none.

## Fix

Every GGUF file of the model is compared.

## Test

The second case of `test_a_damaged_header_of_a_gguf_file_does_not_spread`.

## Cost

None.
