# W3011: A thought that mentioned `</think>` ended there

State: mended.

## How it showed

Found by an independent test with SmolLM3-3B. Asked about the text `</think>`, the model repeats it in its thought, in ordinary tokens. Relay sent the rest of the thought as the answer.
Under a schema it broke off the thought and forced an answer.

## Cause

As in [W420](w420-quoted-call-is-a-call.md): the parser, the recognizer and llguidance all matched characters.

A relative had the same cause. A continued message that merely ended with the text `<think>` was taken for a template that opens a thought, so the whole reply became reasoning.

## Fix

Only the end's own token ends a thought, unless ordinary tokens opened it: see [marks are tokens](../marks-are-tokens.md).

## Test

`test_a_thought_goes_on_after_it_quotes_its_end`, in `tests/gateway/test_quoted_tags.py`, for six ways to open a thought and five kinds of answer.

## Cost

Guided requests can get other tokens, so the recognizer's version is 4.
