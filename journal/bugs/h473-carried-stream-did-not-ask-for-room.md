# H473: a carried stream failed beside a spare that could hold it

State: mended

## How it showed

A test of the fix of [H323](h323-stage-stays-on-a-small-spare.md). A large worker paused, a small spare took over, and the core was killed. The stream ended `cache_too_small`, though the large machine was back.

## Cause

The next core refused the stream as too large, so it waited at its front, and no gateway asked the planner for room.

## Fix

A core accepts a carried stream that has yet to fill its room, even if no ring holds it. It then waits as one does whose ring was lost.

## Test

`test_a_carried_stream_that_fits_no_ring_gets_a_busy_ring_its_larger_machine_back`.

## Cost

It waits 25 s for a larger ring, as any other does, and not `--stall-s`.
