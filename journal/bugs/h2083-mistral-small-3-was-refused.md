# H2083: Folders of Mistral Small 3.1 and 3.2 were refused

State: mended, in code that was never released and is now [a patch](../unreleased-features.md).

## How it showed

The refusal said that a `mistral` within a `mistral3` is not supported, though Relay has both.

## Cause

The wrapper's name chose the architecture, and Devstral 2 has the same wrapper.

## Fix

That pair of names is a plain Mistral whose fields for images are passed over. Also, an FP8 folder whose `sparsity_config` is `dense` now loads.

## Test

`test_mistral_small_3_is_the_plain_mistral_within_its_wrapper` in `tests/model/test_published_forms.py`.

## Cost

None.
