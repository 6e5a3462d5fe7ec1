# H7: A small spare took 2.4 times its `--memory-gb`, and streams stalled on the mended ring

State: mended. A spare loads only what its own memory holds, a first stage takes its limits from the plan, and a container's limit is seen.

## How it showed

A spare loaded layers that were twice its memory. One that took over grew far past `--memory-gb`. With a hybrid model, 8 of 20 streams
ended `stalled` on the mended ring. In a container, the default was 80% of the host's memory.

## Cause

A spare preloaded any stage with the ring's capacity, and kept that cache when it took over. The first stage admitted as many sequences as its own
cache had states for, though the plan's capacity, and so the new stage's, was smaller.

## Fix

A worker works out what it can afford by the planner's own `Footprint`. So what it preloads is within its memory, and is still what it is
asked for when it takes over. It passes over stages that do not fit. The scheduler's limit on sequences follows from the plan's capacity.
`worker/memory.py` reads the limits of the worker's control group and those above it.

## Test

The last three of `tests/simulator/test_spares.py`, and `tests/agent/test_memory.py`. The second reads made-up files: no real container was tried.

## Cost

A small spare holds fewer of its stage's pages, so more is recomputed when it takes over.

## Attempts to break it

It held in [the runs for H2](h2-unequal-machines.md#attempts-to-break-it), where spares of every size were named as successors and took over. No real container was tried.
