# W640: with `parallel_tool_calls: false`, the text after the call was dropped

State: mended.

## How it showed

An independent test of the clients saw a model write words after its call. They were counted in `usage`, and were not in the reply.

## Cause

The parser reads on after a call, to see that it is whole. Where only one call is allowed it threw that text away, as if the output had ended with the call.

## Fix

The text is sent, as it is with parallel calls. The output still ends where a second call begins.

## Test

`test_without_parallel_calls_the_text_after_the_call_is_kept`, in `tests/gateway/test_tool_parser.py`.

## Cost

None.
