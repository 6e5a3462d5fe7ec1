# T1782: A machine that returned to a shrunken ring first fetched layers that it would not run

State: mended

## How it showed

A ring of two had shrunk to one. The other machine came back, and fetched and loaded the whole model before its own half. A load could not be interrupted, so with a large model the ring grew back that much later.

## Cause

A spare preloads some stage of the present plan, and the planner names the next split only a moment after it registers.

## Fix

A machine that a short ring lists among its former ones loads nothing until a plan names it.

## Test

`test_a_machine_that_returns_to_a_shrunken_ring_loads_none_of_its_longer_stages` in `tests/simulator/test_spares.py`.

## Cost

While it is on probation, and is no stage's named spare, it would take a lost stage only after loading it.
