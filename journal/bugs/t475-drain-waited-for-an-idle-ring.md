# T475: a drain to a smaller spare waited for an idle ring, though every stream fitted

State: mended

## How it showed

An independent test of the fix for [H323](h323-stage-stays-on-a-small-spare.md). Beside two clients with short requests, a drain took 74 s, and once over 100. It had taken 2.

## Cause

The planner knew nothing of the streams' lengths, so that fix waited until there were none.

## Fix

A first stage reports the most that any of its sequences may grow to, and a spare that holds that much takes over as any other does.

## Test

`test_a_drained_worker_gives_way_to_a_smaller_spare_that_holds_every_stream`.

## Cost

A pass over a ring's sequences for each status.
