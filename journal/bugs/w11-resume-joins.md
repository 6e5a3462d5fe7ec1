# W11: An error's `committed` and the resumed reply did not join

State: mended. `committed` is made of what was released to the client, and has everything that the resumed reply leaves out.

## How it showed

With tools or reasoning, held-back white space came twice. An echoed prompt's scores were lost on resuming from no tokens.

## Cause

`committed.text` was taken before the output's parser, which holds text back. Any `resume`, even an empty one, turned scoring off. A client that
had not streamed also never got the scores of its committed tokens.

## Fix

A choice records the deltas that it releases, and `committed` is built from those: `text`, `reasoning` and `tool_calls`. A whole reply's error also
has the `logprobs` and `prompt_logprobs` so far. Those were first put inside `committed`, which then could be too large to send back.
A prompt is scored unless some tokens are resumed, so `prompt_logprobs` may go with `resume` again.

## Test

`tests/gateway/test_resuming.py` breaks a reply with reasoning, text and two calls at every token.

## Cost

Format: `committed.text` no longer has the model's tags, thoughts or calls.

## Attempts to break it

**Broken, and mended.** A stream that ended among its prompt's scores got them all again on resuming. `committed` now counts them in `scored_tokens`.
