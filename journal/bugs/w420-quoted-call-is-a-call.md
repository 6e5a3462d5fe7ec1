# W420: A whole call that an answer quotes is a call

State: a limit. See [the limits](../limits.md#a-quoted-call).

## How it showed

Found by a review of what the journal admits. An answer that shows an example of a real tool's call makes that call. Likewise, a value that holds its closing marks and then opens another parameter or call arrives as two.

## Cause

The formats have no escapes.

## Why no fix can work

The quote and the call are the same tokens, so any rule gets one of them wrong. Prose before or after it is no sign, since models write both around calls that they mean. [W38](w38-answer-turned-into-call.md) has the earlier attempts.

## Test

`test_a_whole_call_that_an_answer_quotes_is_a_call`, in `tests/gateway/test_ambiguous_calls.py`.

## Cost

With `tool_choice` of `none`, all is text.
