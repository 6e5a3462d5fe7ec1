# T303: Under a schema, a stream has no token for as long as a trial lasts

State: open

## How it showed

An independent check of a record of requests saw gaps of 7.8 s, and one of 33 s through several failovers, each just after a number.

## Cause

A number that is out of bounds may still be saved by an exponent, so its tokens are held back, for up to 64. A model that writes digits without end uses all of those, and a failover begins them again. The simulator shows such a gap with no fault. Keep-alives go on meanwhile.

## Fix

None. Sending those tokens would mean taking them back (P2), and a shorter trial would change valid answers (P109).

## Test

`test_a_stream_is_not_silent_while_a_number_is_on_trial`, in `tests/known_issues/test_answers.py`, is expected to fail.

## Cost

None.
