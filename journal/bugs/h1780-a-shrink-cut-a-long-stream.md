# H1780: A ring that shrank ended a long stream, though its machine was back in 15 s

State: mended

## How it showed

With no spare and little memory, a machine was away for 15 s, and the shorter ring's KV cache could not hold an open stream. That ended with `cache_too_small` after 25 s.
Before rings could shrink it would have gone on, as P46 promises for any absence within `--stall-s`.

## Cause

A stream that fits no ring waits 25 s for a larger. A machine that returns must first be heard for 10 s, or for 40 s and more if it has been away before.

## Fix

While a ring is short, such a stream waits for `--stall-s`. While one waits, a split with a larger cache takes its newcomers at once.

## Test

`test_a_stream_that_a_shrunken_ring_cannot_hold_waits_for_its_machine_as_long_as_any` in `tests/simulator/test_resizing.py`.

## Cost

If the machine stays away, the error comes 35 s later. One that comes and goes may cost further splits, for as long as such a stream lasts.
