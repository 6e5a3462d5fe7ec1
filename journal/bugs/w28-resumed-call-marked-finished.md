# W28: Resuming every token of a call that broke its schema marked it finished

State: mended. A replayed call is marked finished only once it has passed its check.

## How it showed

From a tester's lead. The request did end with `invalid_tool_call`, but that error's `committed` had the call with `"finished": true`, which tells a client to run it.

## Cause

The replay committed all that its tokens released, a call's `end` included. The check came afterwards.

## Fix

What follows the first call's end is set aside until the check has passed, as it is for new tokens.

## Test

`test_resuming_every_token_marks_no_call_finished_unless_all_keep_their_schemas`, in `tests/gateway/test_call_delivery.py`.

## Cost

None.
