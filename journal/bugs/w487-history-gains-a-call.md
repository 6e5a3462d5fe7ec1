# W487: A past turn gained a call in the prompt

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. An empty `function_call` beside `tool_calls`, or the same call with other spaces, was shown as a second call.

## Cause

The two forms were compared by their text.

## Fix

They are compared by name and parsed arguments, and one with no name adds nothing.

## Test

`test_an_empty_or_repeated_call_in_the_older_form_is_no_second_call`, in `tests/gateway/test_histories.py`.

## Cost

None known.
