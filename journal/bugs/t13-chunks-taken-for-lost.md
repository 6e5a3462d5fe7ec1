# T13: Under a modelled cost, a long prompt's end was computed twice

State: mended.

## How it showed

Seed 126 of `tests/simulator/floor.py` ran at 0.86 of off, with hardly a draft sent. Half of its streams were rebuilt, and most of those stalled for seconds after their first token. Found by fresh draws for [F4](f4-hard-stream-pays.md).

## Cause

Under a modelled cost, a step's output waits in the shell until its time. A tick could send an empty batch meanwhile, which passed the waiting chunk and yet said that it
had passed none. When it came back, the chunk seemed lost. If that was a prompt's last, the stream was rebuilt. It could happen with speculation off too, but not without a modelled cost.

## Fix

Such a batch says that it has passed the chunk, as one does that passes it at a later stage. Holding the tick back until the chunk had left was tried first. The ring's
status then came later, and a request that came back after its `Retry-After` was refused again.

## Test

`test_a_batch_that_passes_a_chunk_that_has_yet_to_leave_says_so`, in `tests/ring/test_time_floor.py`, and seed 126 in `tests/simulator/test_floor_at_random.py`.

## Cost

None.
