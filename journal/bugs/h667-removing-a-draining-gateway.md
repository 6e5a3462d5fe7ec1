# H667: Removing a gateway that was draining failed, though its usage was copied

State: mended

## How it showed

Found by an independent test of the accounts. `relay remove` ended the last stream of a gateway that had had SIGTERM, and then said that its usage would be lost. A second try worked.

## Cause

Stopping its front and core ended its drain, so its agent exited before it could be asked for the last usage.

## Fix

An agent that has been asked to pause stays until it is removed, or the pause is over.

## Test

`test_a_gateway_that_is_removed_while_it_serves_first_gives_up_its_usage` in `tests/agent/test_keeping_usage.py`.

## Cost

If that removal fails, the machine exits up to 20 s later.
