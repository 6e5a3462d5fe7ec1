# H482: One newer keyword switched off the draft that a schema named

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. A draft-07 schema with `unevaluatedProperties` got a 400 for its `$id`, and keywords beside its `$ref` began to count.

## Cause

`$schema` was deleted so that the newer keyword would be checked, but nothing was reworded.

## Fix

`leave_named_draft` puts ids, tuples and the keywords beside a `$ref` into the newest draft's words.

## Test

`test_nor_does_a_newer_keyword_switch_off_the_named_draft`, in `tests/gateway/test_older_schemas.py`.

## Cost

Draft 2019's `$recursiveRef` is not reworded.
