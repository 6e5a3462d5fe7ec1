# W27: A stop string that began within `min_tokens` was missed

State: mended. A stop string counts if it ends after `min_tokens`, as in vLLM.

## How it showed

Found by a tester of the API's fixes, by reading. The reply ran on past such a string.

## Cause

Text within `min_tokens` was never shown to the search for stop strings.

## Fix

The search sees all text, and passes over a string that ends too early.

## Test

`test_a_stop_string_counts_if_it_ends_after_min_tokens`, in `tests/gateway/test_detokenizer.py`.

## Cost

Text that may begin a stop string is held back within `min_tokens` too.
