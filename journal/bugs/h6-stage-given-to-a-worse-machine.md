# H6: A working stage was given to a machine that was still loading, or too small

State: mended. A stage that works goes only to a spare that has loaded its layers, and that is no smaller.

## How it showed

A machine came back from a power cut, and ten seconds later had its stage again, half a minute before it had its layers. One that died as it
loaded took the ring down at each restart. A stage went home to a small spare, and the context fell from 32,768 tokens to 9,000 for good.

## Cause

Going home, replacing a straggler and draining asked only where the spare was, and for how long it had been there.

## Fix

A move by choice has two steps. The plan names a *successor*, which makes that spare load the stage's layers, and the stage moves once it says that
it has. Merely waiting for a spare that is not loading would not do: it may hold another stage's layers. A worker now says `loading` from its
first record on, and in the same write as a change of layers.

The spare must hold as long a context as the stage's own worker, and nine tenths of the ring's KV cache, since like machines differ a little. A stage
that limits the context moves to a larger spare when the ring is idle. A repair prefers a spare that is ready to a nearer one that is not, and a
machine that died as it loaded comes last until it has loaded.

## Test

`tests/control/test_unequal_machines.py`, from `test_a_stage_goes_home_only_once_the_spare_there_has_loaded_its_layers` on.

## Cost

A plan's stage has a new field, `successor`. A spare that is one covers no other stage meanwhile. A worker that is draining, or a straggler, stays until
its successor has loaded. A stage stays away from a city that has only smaller machines.

## Attempts to break it

In [the same runs as for H2](h2-unequal-machines.md#attempts-to-break-it), no stage went to and fro, no successor waited for ever, and every draining worker left.

One thing broke, and is mended. A straggler was kept beside a spare that could hold the ring's whole cache, only because the straggler had more memory still.
A straggler that itself limits the context is still kept if every spare is smaller.
