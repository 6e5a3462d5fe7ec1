# W337: Relay's own client lost a `function_call`

State: mended.

## How it showed

An independent test of the clients offered a tool in the older `functions`. `Client.chat` ended with the reason `function_call`, and no chunk had a name or arguments.

## Cause

The client read only a delta's `tool_calls`. A request with `functions` gets `function_call` instead.

## Fix

Such a call arrives in `Chunk.tool_calls`, with the index 0. The client now reads every field that a chat's delta can have.

## Test

`test_a_call_of_the_older_functions_arrives_as_a_tool_call`, in `tests/gateway/test_client.py`.

## Cost

None.
