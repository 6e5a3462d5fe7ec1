# W3281: A GLM call failed if its value quoted `<arg_key>`

State: mended.

## How it showed

Found by an independent test of the fix to [W420](w420-quoted-call-is-a-call.md). A call with the command `grep -r '<arg_key>' src` was a 500, `invalid_tool_call`, though ordinary tokens spelled that tag.

## Cause

The check for a value that runs on into the next parameter counted tags in the finished arguments, where nothing says which token wrote them.

## Fix

Where the tag has a token, the reader makes that check, and counts only that token: see [marks are tokens](../marks-are-tokens.md).

## Test

`test_a_value_runs_on_into_the_next_parameter_only_at_that_tags_own_token`, in `tests/gateway/test_quoted_tags.py`.

## Cost

With such a model, the error for a value that does run on now says only that the call is unfinished or malformed.
