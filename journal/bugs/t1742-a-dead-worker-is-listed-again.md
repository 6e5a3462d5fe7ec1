# T1742: A coordinator that wakes from a pause registers a dead worker again

State: mended

## How it showed

In the audit's `two-gateways`, a stage lost power while one coordinator was starved. The other gave it up. When the starved one ran again it wrote that worker back into etcd, for about 4 s. It happened both times.
No stage was given to it, since the other planner did not hear it. Meanwhile it counts as a member, so `relay drain` might take it for a spare.

## Cause

A coordinator's own pauses do not count towards a worker's silence. So it takes a worker that it heard just before the pause for alive, finds no entry, and writes one.

## Fix

After a pause of over a second, a coordinator writes a worker that has no entry only once it has heard it anew. What it reads in the first quarter of a second does not count, since that may have waited in its sockets.

## Test

`test_a_coordinator_that_was_paused_brings_back_no_dead_worker`.

## Cost

A worker that joined during such a pause, and that no other coordinator hears, is registered up to a second later.
