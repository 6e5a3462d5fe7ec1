# W32: DeepSeek V3.1 never thought, whatever the request said

State: mended

## How it showed

Found by a tester of the clients. With the published template, Messages' `thinking` and `reasoning.effort` changed nothing, and no header said so.

## Cause

Its switch is `thinking`, and Relay set only `enable_thinking`. The copy in our tests is llama.cpp's, which reads both.

## Fix

`thinking` follows `enable_thinking`, unless the request sets it.

## Test

`test_deepseeks_switch_for_thinking_is_set_too`, in `tests/gateway/test_conversations.py`.

## Cost

None.
