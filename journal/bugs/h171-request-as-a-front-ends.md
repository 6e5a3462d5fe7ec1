# H171: A request that came just after SIGINT got no answer

State: mended

## How it showed

Once in the audit, with a traceback in `front.log` after 5 s.

## Cause

SIGINT failed the questions that were open. One that was asked a moment later waited for a core, which had gone.

## Fix

From then on, each tick fails those that have no core.

## Test

`test_a_request_that_comes_as_a_front_ends_does_not_wait_for_a_core`.

## Cost

None.
