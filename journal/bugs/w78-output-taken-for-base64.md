# W78: A command's output was hidden whole if it began like base64

State: mended.

## How it showed

A `shell_call_output` whose first line was 1,200 letters of DNA lost every later line too.

## Cause

Only the start of a string was judged.

## Fix

Only the encoded run is replaced.

## Test

`test_a_commands_output_that_begins_like_base64_keeps_its_other_lines`, in `tests/gateway/test_histories.py`.

## Cost

None since [W336](w336-left-out-of-the-prompt.md), after which a command's output is shown whole.
