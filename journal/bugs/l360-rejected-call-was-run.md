# L360: An agent ran a call that Relay went on to reject, and overwrote a file

State: mended.

## How it showed

Found by an independent test of the clients. After one unescaped `"}` in a file, opencode 1.19.6 wrote half of it over the old one, though the stream ended with `invalid_tool_call`.

## Cause

Only a call's end waited for its checks. Its arguments had all been streamed, and opencode runs any that parse.

## Fix

A brace that may close the arguments waits with the end (`front/reply/choice.py`). A call that fails, or is cut, never gets it. The real opencode then left the file alone.

## Test

`test_a_call_that_fails_streams_no_arguments_that_parse`, in `tests/gateway/test_whole_values.py`.

## Cost

A brace at the end of a token arrives with the next one.
