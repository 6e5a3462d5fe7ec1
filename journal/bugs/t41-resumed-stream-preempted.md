# T41: A recovered stream lost its pages to its own tenant's new request

State: mended

## How it showed

An old test failed once routing by cost sent a new request straight to the ring that survived. It preempted a recovered stream, which stood still for 6 s.

## Cause

A stream's wait for pages begins anew when it is placed again, so the request seemed the older.

## Fix

A request that has not begun never counts as older than its own tenant's resumed stream.

## Test

`test_a_stream_that_finds_no_room_after_a_failover_waits_its_turn_and_goes_first`, unchanged.

## Cost

None.
