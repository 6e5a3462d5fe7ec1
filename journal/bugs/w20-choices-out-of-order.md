# W20: OpenAI's SDK crashed on a stream of several choices

State: mended. Every choice is opened in order.

## How it showed

Found by a tester of the clients. `chat.completions.stream(n=2)` raised `IndexError` in most requests. With three choices it could have filed one's text under another.

## Cause

The SDK files choices in the order of their first chunks, and Relay sent each with its first token.

## Fix

A chat of several choices begins with a chunk for each, in order, which holds its role.

## Test

`test_every_choice_of_a_stream_is_opened_in_order_before_any_has_a_token`, in `tests/gateway/test_answers.py`.

## Cost

One more chunk for each choice.
