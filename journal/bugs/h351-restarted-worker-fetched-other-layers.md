# H351: a restarted worker fetched layers that were not its own

State: mended

## How it showed

An independent test of the core restarted a ring's three machines on full disks. Each had all of its own layers, and yet they crashed over and over, with no service after 100 s. With room, they fetched layers for nothing.

## Cause

A new life is a spare until the planner gives it its stage back, and a spare preloads some stage of its city, usually the first.

## Fix

A worker whose earlier life is still in a plan preloads that stage, before any other.

## Test

`test_a_machine_that_has_restarted_loads_the_layers_that_it_had`.

## Cost

None. A true spare whose disk is full still exits when it cannot fetch, and says so.
