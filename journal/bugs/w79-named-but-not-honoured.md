# W79: Fields that change a reply were only named as ignored

State: mended.

## How it showed

Found in review, before a release. Responses returned empty log-probabilities. A budget of 0 for thought, which is llama.cpp's and Gemini's switch, left the model thinking. `reasoning_format: none`,
GLM's `clear_thinking` and Anthropic's edits of the context did nothing. 0.4 had refused them all.

## Cause

The table of fields let anything be ignored if a header named it.

## Fix

| field | now |
|---|---|
| Responses' `top_logprobs` and `include` | Honoured. `front/reply/text_tokens.py` finds the tokens of the text among thoughts and calls. |
| A budget of 0, and both kinds of `clear_thinking` | Honoured. |
| Compaction, and `clear_tool_uses` | Served below their triggers, where they change nothing. Above, `context_length_exceeded`. |
| `reasoning_format`, `separate_reasoning`, `reasoning_split` | Refused if they want the thought inside the text. |

`truncation: auto` needed nothing: a history that it would cut was already refused.

## Test

`tests/gateway/test_response_logprobs.py` and `tests/gateway/test_valid_requests.py`.

## Cost

With 20 rivals for each token, a reply of Responses ends with `reply_too_large` after about 9,000 tokens. A client that counts on the server to compact must shorten its own history.
A reply does not list the thoughts that were cleared.
