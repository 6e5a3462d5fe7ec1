# W44: Text before and after a call was run together

State: mended

## How it showed

Found by a tester of the clients. "Order 12", a call, and "5 are left" arrived as "Order 125 are left". So did two messages in Harmony.

## Cause

The parser drops the white space around a call, and clients join all of a reply's text.

## Fix

Text that would touch the text before a call, or before the end of a message, begins with a line break.

## Test

`test_text_before_a_call_or_a_messages_end_does_not_run_into_the_text_after_it`, in `tests/gateway/test_round_trips.py`.

## Cost

That line break stands for whatever white space the model wrote, or for none.
