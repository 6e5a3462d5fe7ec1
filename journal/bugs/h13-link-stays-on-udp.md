# H13: A link stayed for 20 s on UDP that had stopped

State: mended. A full window runs the stall timer too.

## How it showed

In 12 of 1,500 random paths, nothing was sent by either route until the link was dropped as dead.

## Cause

The timer ran only while a block was unacknowledged. Packets of blocks that had arrived could still fill the window, and
then no new block was cut to start it.

## Fix

The timer also runs while the smaller of the two windows is full. It does not run for every packet in flight, or an idle link
would be given up whenever a few probes were lost.

## Test

`test_a_path_is_given_up_if_it_stops_with_the_window_full_of_blocks_that_have_arrived`.

## Cost

None.

## Attempts to break it

Only read, for a false fall-back on an idle link. That needs a whole window of packets to go unacknowledged.
