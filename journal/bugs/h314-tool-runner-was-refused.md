# H314: The `tool_runner` of Anthropic's SDK got a 400 at its first request

State: mended.

## How it showed

Found by an independent test of the clients. It failed streamed and whole, unless `thread=False` was passed.

## Cause

The SDK asks for a thread, and goes on without one only if the refusal has a code that it knows.

## Fix

The refusal of `thread` has that code.

## Test

`test_anthropics_tool_runner_goes_on_without_a_thread`, in `tests/gateway/test_histories.py`.

## Cost

The SDK's first request is still refused, and it sends another.
