# T303: Under a schema, a stream has no token for as long as a trial lasts

State: open

## How it showed

An independent check of a record of requests saw gaps of 7.8 s, and one of 33 s through several failovers, each just after a number.

## Cause

A number that is out of bounds may still be saved by an exponent, so its tokens are held back, for up to 64. A model that writes digits without end uses all of those, and a failover begins them again. The simulator shows such a gap with no fault. Keep-alives go on meanwhile.

## Fix

None. Sending those tokens would mean taking them back (P2), and a shorter trial would change valid answers (P109).

Shorter trials were tried in the test's simulation. The gap is 11.2 s at 64 tokens, 4.4 s at 24, 3.1 s at 16, and under the test's 2.5 s only at 12.
At 12, a valid `9.313225746154785e-10` under `maximum: 1` was replaced by another number, and delivered as a success.

## Test

`test_a_stream_is_not_silent_while_a_number_is_on_trial`, in `tests/known_issues/test_answers.py`, is expected to fail.

## Cost

None.
