# W422: Guidance replaces a value that the schema does not allow, and does not say so

State: open. An attempt failed.

## How it showed

Found while fixing [W335](w335-finished-value-was-lengthened.md). 450 becomes 45 under `maximum: 100`, and a string is cut at its `maxLength`. `"warn"` becomes the listed `"warning"`. A character that breaks a pattern or a format is replaced, and an array is filled to its `minItems`.

## Cause

That is how a model that has not followed the schema is brought back to it, in any server.

## What was tried

Failing the request for a listed string that stops inside a word was tried. It raised the toy's failures from 127 to 171 of 300, mostly for beginnings such as `"er"` and `"w"` that the guide itself had written.

A stream must go on alike from its tokens alone, and those do not show which the guide chose. So the model's own value cannot be told from one that it was driven to. To fail at every refusal would be to check, and not to guide.

## Test

`test_a_value_that_its_schema_does_not_allow_is_not_replaced`, in `tests/known_issues/test_ambiguous_outputs.py`, is expected to fail.

## Cost

A client that wants the model's own value or nothing can leave the limit out of the schema, and check it itself.
