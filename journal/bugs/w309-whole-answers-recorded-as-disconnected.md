# W309: Answers that Relay's own client read whole were on record as `disconnected`

State: mended.

## How it showed

An independent test of the accounts found 29 of 30 so.

## Cause

The client leaves at the `finish_reason`, which is sent before the usage is saved.

## Fix

A stream is complete once its last token has been written.

## Test

`test_a_client_that_leaves_at_its_finish_reason_has_had_a_complete_answer` in `tests/gateway/test_settling.py`.

## Cost

None.
