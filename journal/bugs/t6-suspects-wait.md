# T6: A second fault during recovery stalls some of 300 streams for over 22 s

State: open.

## How it showed

The audit of `c3ef762` killed a stage and then its replacement. Ten streams passed the bound, by up to 2.4 s.

## Cause

Streams that met both faults are suspects. They come back in eight groups, each of which must make eight tokens, and only after all the others.

## Fix

None has been tried yet. Larger groups, or suspects first, would let a harmful request catch more of the innocent.

## Test

It is expected to fail, in `tests/known_issues/test_time.py`.
