# H3205: Removing the first cell's dead machines stopped the sound cell

State: mended. Found by an independent test of cells under faults.

## How it showed

Two cells had two rings each. The first cell's machines died, and were removed. Every request then got a 503 for 11 to 14 s, and an open stream stood still as long.

## Cause

The first cell cannot be closed, so it was given three rings' worth of another's machines. That was all of them, and none serves while it moves.

## Fix

The giver keeps half of its rings, and at least one. If it has no more, the first cell stays empty until machines join.

## Test

`test_a_small_cell_keeps_a_ring_when_all_of_the_first_are_removed`.
