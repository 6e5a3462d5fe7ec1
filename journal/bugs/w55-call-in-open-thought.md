# W55: A call that ended an unclosed thought was an empty `stop`

State: mended. Calls with which the model ends its turn are made, even if it never closed its thought.

## How it showed

Qwen 3.5 is reported to do this often. With that output scripted, the client got a 200, `stop`, no content and no call, so an agent stopped with no error.

## Cause

All up to `</think>` was reasoning, and so was all of an output that had none.

## Fix

From a call's opening mark on, a second reader follows the thought (`front/tools/parser.py`). The calls since the last prose are held back. They are made if the model's own end of turn
comes next, and are otherwise sent as reasoning, so [W10](w10-thinking-leaks.md) stays mended. If any call in such a thought is faulty, the request ends with `invalid_tool_call`,
since the last call may then lie inside that one's value.

## Test

`test_calls_that_end_an_open_thought_are_made` and those after it, in `tests/gateway/test_call_slips.py`, in every format that has marks.

## Cost

A call that is only considered reaches the client as reasoning when it is over, and not as it is written. The arguments of one that is made do not stream.
