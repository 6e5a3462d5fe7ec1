# W932: Qwen Code ran the first half of a command

State: partly mended

## How it showed

An independent test of the clients found it. A limit on tokens cut `rm -r project/build`, and Qwen Code ran `rm -r project` (P38).

## Cause

A chat sent a call's arguments as they came. Qwen Code repairs their JSON, whatever the `finish_reason`.

## Fix

A chat's call has only `{` for arguments until it is whole. A client that repairs this still runs a tool with no required parameter, with none.

Sending nothing of a call until its end was tried, and closes that too. But P173 promises that a resumed chat goes on inside its call.

## Test

`test_a_chat_has_no_value_of_a_call_that_max_tokens_cut`. `tests/known_issues/test_cut_calls.py` has the rest.

## Cost

A chat's client can no longer show arguments as they are written.
