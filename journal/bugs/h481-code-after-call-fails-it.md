# H481: A block of code after a call failed the call

State: mended.

## How it showed

Found by an independent test of the fixes to schemas and calls. A whole call in JSON got a 500 if prose with fenced Go or JavaScript followed it.

## Cause

Once any line of prose could stand for a closing mark, the code's last braces and its closing fence looked like another end of the call.

## Fix

Between two fences of that prose, a line that begins with no letter stands for no closing mark.

## Test

`test_a_block_of_code_after_a_call_does_not_fail_it`, in `tests/gateway/test_whole_values.py`.

## Cost

None known.
