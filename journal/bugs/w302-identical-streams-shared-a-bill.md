# W302: Identical streams shared one bill, and a later hang-up was free

State: mended.

## How it showed

An independent test of the accounts killed the front of eight identical streams, which all resumed, and were billed as one. A request that hung up after a resume of its prompt did not move the bill.

## Cause

With no line of the first halves, each resume joined the last. Lines had no order in time.

## Fix

A stream has a line from when it is accepted. Each attempt is taken over at most once, and only by a resume that began later.

## Test

`test_identical_streams_whose_front_is_killed_are_each_resumed` and `test_a_hang_up_that_comes_after_a_resume_is_not_its_first_half` in `tests/gateway/test_billing.py`.

## Cost

One more message for each stream. Between two machines' fronts, order within five minutes is not trusted.
