# W34: A stop token that was to be included, and a turn's earlier reasoning items, were dropped

State: mended

## How it showed

Found by a tester of the clients. `include_stop_str_in_output` did nothing for `stop_token_ids`, and `stop_reason` was null. In Responses, only the last reasoning item of a turn reached the prompt.

## Cause

Every stop token's text was blanked. Each reasoning item replaced the one before.

## Fix

A token that the client named is kept if asked, and is the `stop_reason`, as in vLLM. The model's own ends are not. Reasoning items are joined, as in Messages.

## Test

The last of `tests/gateway/test_stop_tokens.py`, and `test_every_reasoning_item_of_a_turn_reaches_the_template` in `test_conversations.py`.

## Cost

`stop_reason` may be a number.
