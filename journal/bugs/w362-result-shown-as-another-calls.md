# W362: A result was shown as another call's, and parts of a message vanished

State: mended.

## How it showed

Found by an independent test of the clients. It took a user's message between two results, a missing result, or calls in two messages. A user's `thinking` block, and a `function_call` beside `tool_calls`, were left out.

## Cause

Most templates show no ids. Results were sorted only within one unbroken run.

## Fix

Each result is put directly after its call, and one that is missing before it is said to be missing (`front/prompt/tool_results.py`). One that comes among a later reply's results is the user's, under its tool's name. The other two parts are shown.

## Test

`test_no_result_is_shown_as_another_calls` and the one after it, in `tests/gateway/test_histories.py`.

## Cost

A result that is moved loses the cached prefix from its new place on.
