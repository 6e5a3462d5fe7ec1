# D12: A first start filled its log, and told a newcomer to distil again

State: mended

## How it showed

A log had about 40 lines of "compiles its kernels". The toy in two stages said "distill again", of the drafter that Relay ships.

## Cause

A log was reminded of a wait every 1.5 s for a minute. The drafter's description gave advice wherever the split differed from its own.

## Fix

A reminder comes each time that the wait has doubled, and at least every 30 s. The description states the two splits, and no more.

## Test

`test_a_log_gets_few_lines_of_a_long_wait_and_is_never_silent_for_long` in `tests/gateway/test_commands.py`.

## Cost

A log shows a download's progress less often. A terminal shows it live, as before.
