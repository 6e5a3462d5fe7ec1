# W420: A whole call that an answer quotes was a call

State: mended, wherever the tokens tell a quote from a call. Where they are the same, it is [a limit](../limits.md#a-quoted-call).

## How it showed

Found by a review of what the journal admits, and shown again by an independent test with SmolLM3-3B. Asked for Python with `<tool_call>{...}</tool_call>` in a string, the model
wrote a code block, and Relay delivered the call `rm -rf build`. A quote with no closing tag failed the whole answer.

## Cause

The parser and the recognizer matched characters, after the detokenizer had dropped which token wrote them.

This entry used to call the bug a limit, because "the quote and the call are the same tokens". That was wrong. It was tested only on the toy, which has no token for the tag.
SmolLM3 opens a real call with one token, and spells a quoted tag with three or four.

## Fix

Only a tag's own token is the tag: see [marks are tokens](../marks-are-tokens.md). [W38](w38-answer-turned-into-call.md) has the earlier attempts.

## Test

`tests/gateway/test_quoted_tags.py`, for every format that has a tag. `tests/gateway/test_ambiguous_calls.py` shows that the toy's quote and call are the same tokens.

## Cost

A model that has the token but spells the tag of a call that it means now gives text, or `invalid_tool_call` if it spells only the closing tag.
