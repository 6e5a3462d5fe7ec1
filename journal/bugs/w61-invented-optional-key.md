# W61: An answer gained an optional key that the model never meant

State: mended. A model is driven to an optional key only while its object is empty, or has too few members.

## How it showed

Found by comparing SmolLM2's free answers with its constrained ones. It meant `{"path": "/tmp/a.txt", "owner": "ann"}`. The schema had no `owner`, and the client got `"recursive": true` in its place, as a success.

## Cause

The comma was allowed, since an optional key could follow. Once it was written, some declared key had to, and then some value.

## Fix

A comma after which the object could have closed is on trial until its key is finished. If the model is refused before that, the comma is taken back, and the object closes ([the recognizer](../recognizer.md)).

## Test

`test_a_key_that_the_model_means_never_becomes_an_optional_one`, in `tests/grammar/test_tokens.py`.

## Cost

A model that is not shown the schema loses the optional values whose keys it does not guess. In 240 such runs, SmolLM2 had 425 values right where it had 454, and invented 7 where it invented 49.
An object whose keys are all optional may still be driven to its first: without that, more values were lost, and no fewer were invented.
