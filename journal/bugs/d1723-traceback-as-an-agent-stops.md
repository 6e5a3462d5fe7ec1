# D1723: A busy gateway's agent could log an `InvalidStateError` as it stopped

State: mended.

## How it showed

Once, in the log of `relay up`. That log was not kept, so this is the one cause that we could reproduce.

## Cause

aiohttp gave held calls 0.1 s to end. If one ended in the same pass of the loop as that wait, it set the result of a future that had just been cancelled.

## Fix

The control server hangs up after 0.2 s, which ends the handlers, and aiohttp's own limit is 5 s.

## Test

`test_a_held_call_ends_with_no_traceback_when_a_busy_agent_stops`

## Cost

None.
