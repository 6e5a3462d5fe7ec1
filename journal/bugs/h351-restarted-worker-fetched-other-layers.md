# H351: a restarted worker fetched layers that were not its own

State: mended

## How it showed

An independent test of the core restarted a ring's three machines, in one city, on full disks. Each had all of its own layers, and yet they crashed over and over, with no service after 100 s. With room, they fetched layers for nothing.

## Cause

There were two. A new life is a spare until the planner gives it its stage back, and a spare preloaded some stage of its city, usually the first.

And the planner mends the ring as the last machine registers, often before the gateway has heard it on a link. That machine's stage then preferred a neighbour that had been heard, whose own stage was left with the unheard one. So the two exchanged stages, for no gain.

## Fix

A worker whose earlier life is still in a plan preloads that stage, before any other. A lost stage takes the machine of another lost stage only as a last resort.

## Test

`test_a_machine_that_has_restarted_loads_the_layers_that_it_had`, and `test_a_citys_machines_that_restart_together_keep_their_stages_whichever_is_heard_last`.

## Cost

None.
