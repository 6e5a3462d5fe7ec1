# W722: An error's `committed` had arguments that were never streamed

State: mended.

## How it showed

Found by reading the dialects against P25. It listed half of a custom tool's input, in the JSON that only the model sees.

## Cause

`committed` took every call to stream, though a custom or a built-in tool's is sent whole.

## Fix

Each dialect says what it has sent of a call.

## Test

`test_an_error_lists_no_arguments_that_were_not_streamed`, in `tests/gateway/test_call_delivery.py`.

## Cost

None.
