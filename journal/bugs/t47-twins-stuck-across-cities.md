# T47: Twins that were made of spares could stay spread over cities for good

State: mended

## How it showed

With four machines in each of four cities, joining 4 s apart, one order of twelve ended with two of its three rings across two cities.

## Cause

While a ring waited for new machines to settle so that it could move, its spares became its twin. Twins move only together, and no city had room for both.

## Fix

Spares become no twin while a move is due. All of 50 orders now end in rings inside cities.

## Test

`test_spares_that_a_ring_is_about_to_move_to_do_not_become_its_twin`.

## Cost

None.
