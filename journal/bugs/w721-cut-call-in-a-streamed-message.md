# W721: A cut call stayed in a streamed Message

State: mended.

## How it showed

Found by reading the dialects against P131. Anthropic's SDK ended with a `tool_use` block that had part of its input, which a program's own loop would run.

## Cause

The block was opened and never stopped, but the SDK keeps any block that has opened. No event takes one back.

## Fix

Messages sends a call only once it is whole. Pings go on meanwhile.

## Test

`test_messages_offers_no_call_to_run_that_max_tokens_cut`, in `tests/gateway/test_call_delivery.py`.

## Cost

In Messages, arguments no longer stream. A client that gives up on a stream with only pings must allow for its longest call.
