# L201: `relay drain` returned before the usage had been copied

State: mended

## How it showed

By reading. A gateway that was destroyed under load took 7 of 101 requests with it. That one had not been drained, but `relay drain` waited for no copy either.

## Cause

Only SIGTERM handed the books over.

## Fix

The gateway that answers `relay drain` exchanges books with all the others before it does.

## Test

`test_a_gateway_that_is_switched_off_once_it_has_drained_takes_no_usage_with_it`. It is weak: the regular copy can fall within the drain, and it passed its one run without the fix.

## Cost

A few round trips. `relay remove` of a gateway that still serves loses its last seconds (3 of 105 requests), since it must shut that out at once.
