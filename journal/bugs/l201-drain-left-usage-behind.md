# L201: `relay drain` returned before the usage had been copied

State: mended

## How it showed

By reading. A gateway that was destroyed under load took 7 of 101 requests with it. That one had not been drained, but `relay drain` waited for no copy either.

## Cause

Only SIGTERM handed the books over.

## Fix

The gateway that answers `relay drain` exchanges books with all the others before it does.

## Test

`test_a_drain_is_not_confirmed_while_its_usage_is_on_no_other_gateway` in `tests/agent/test_keeping_usage.py`, and `test_a_hand_over_leaves_the_usage_on_a_second_disk` in `tests/agent/test_copying_usage_logs.py`.
In neither can a regular copy do the work, as it can in `test_a_gateway_that_is_switched_off_once_it_has_drained_takes_no_usage_with_it`, which passed without the fix (D302).

## Cost

A few round trips.
