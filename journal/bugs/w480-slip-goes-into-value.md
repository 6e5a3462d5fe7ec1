# W480: A slip after a closing tag went into the value

State: mended. The call is an error.

## How it showed

Found by an independent test of the fixes to schemas and calls. With a doubled `</parameter>`, the command `ls` arrived with that tag in it, as a success. So did a whole parameter whose opening was misspelt.

## Cause

Since W332, any closing tag with no mark after it was a part of its value.

## Fix

The parser keeps such a tag only if the value has opened one that is still unclosed. Any other ends the request with `invalid_tool_call`.

## Test

`test_a_slip_after_a_closing_tag_does_not_go_into_the_value`, in `tests/gateway/test_whole_values.py`.

## Cost

A file with a lone closing tag, as in a string of a program, is an error. A value that leaves such a tag open, and is also followed by a slip, cannot be told from a file.
