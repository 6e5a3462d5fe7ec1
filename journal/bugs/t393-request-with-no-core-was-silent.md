# T393: a request that no core would take was silent for over 25 s

State: mended

## How it showed

[T170](t170-carried-request-waits-afresh.md) left it: while a lone ring changes its model, a request may wait a minute at its front.

## Cause

Only a core gave a stream its 200.

## Fix

After 25 s the front does, and sends keep-alives.

## Test

`test_a_request_that_no_core_will_take_until_a_new_pool_is_up_has_its_200_in_time`.

## Cost

If such a stream is then refused, that is an error after its 200, and not a 503 or 429.
