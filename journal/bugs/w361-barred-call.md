# W361: A barred tool's call reached the client, or became another tool's

State: mended. It is an error.

## How it showed

Found by an independent test of the clients. Under `allowed_tools`, a barred call with its arguments first was streamed whole before its error. `set_value` arrived as `get_value`, and [earlier](../tool-calls.md) `delete_file` as `read_file`.

## Cause

A name was judged only at the call's end. And the guide took a barred name back, so the model's arguments went to a tool that it had not meant.

## Fix

A barred name ends the request with `invalid_tool_call` before any of the call is sent. The guidance of barred names is deleted.

## Test

`test_a_barred_call_is_an_error_and_becomes_no_other_tools`, in `tests/gateway/test_round_trips.py`.

## Cost

In `auto` mode, a model that insists on a barred tool fails the request. `required` still drives it to an allowed one, since the client demands a call.
