# H474: the client retried a final error from a gateway of 0.5

State: mended

## How it showed

An independent test of the fix for [H321](h321-own-client-starved-or-retried.md), as in a rolling upgrade: `invalid_output` was asked for again until the patience ran out.

## Cause

Such a gateway does not say `should_retry`, and that was taken for yes.

## Fix

Without the field, the client goes by the codes that were final in that release.

## Test

`test_a_final_error_is_final_from_a_gateway_that_has_yet_to_be_upgraded`.

## Cost

None.
