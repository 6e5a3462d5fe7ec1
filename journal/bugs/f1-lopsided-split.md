# F1: A drafter's file made a ring of two lopsided

State: mended. A drafter moves layers only while the ring keeps the pace that it has with speculation off.

## How it showed

`relay up --stages 2` split the toy 2 and 6, and a full ring ran at 0.50 of off.

## Cause

The split ranked the layers that a drafter was fitted to above an even load. The split that it was compared with, which
stood for speculation off, had that wish too.

## Fix

`control/planner/sizing.py` first finds the split with speculation off. Whatever speculation would like (fitted layers,
a lighter first stage, a machine for drafting) is then chosen among the splits that keep that one's slowest stage to
within 5%, and its KV cache as far as [F5](f5-memory-for-no-drafter.md) asks.

## Test

`tests/control/test_drafters_take_nothing.py` has the case, and draws machines, models and drafters.

## Cost

On a ring of another size than the drafter was fitted to, it reads other layers, and the toy's hit rate falls from 0.74
to about 0.6. `relay distill --url` fits it again.
