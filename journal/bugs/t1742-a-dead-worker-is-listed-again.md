# T1742: A coordinator that wakes from a pause registers a dead worker again

State: open

## How it showed

In the audit's `two-gateways`, a stage lost power while one coordinator was starved. The other gave it up. When the starved one ran again it wrote that worker back into etcd, for about 4 s. It happened both times.
No stage was given to it, since the other planner did not hear it. Meanwhile it counts as a member, so `relay drain` might take it for a spare.

## Cause

A coordinator's own pauses do not count towards a worker's silence. So it takes a worker that it heard just before the pause for alive, finds no entry, and writes one.

## Fix

None is in place. A worker whose entry another coordinator has deleted should be heard anew before it is written again. That has not been tried.

## Test

`test_a_coordinator_that_was_paused_brings_back_no_dead_worker` is expected to fail.
