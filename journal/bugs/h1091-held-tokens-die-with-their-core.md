# H1091: A slowed stream's held tokens are lost with their core, once its model has no ring

State: open

## How it showed

An independent test of the fix of [D1062](d1062-the-pause-outlasts-stall-s.md) saw it once. A replacement had taken the only ring, and the old pool's core was killed. A slowed stream ended `stalled` at 5,307 of 8,000 tokens, and was billed for those.

## Cause

The tokens that a limit holds back are only in the core. Another core would have to compute them again, and the old model has no machines left.

## Fix

None was tried. The front could hold them. D1062's fix stays, since without it one slowed stream stopped every tenant's service, with no fault.

## Test

`test_a_slowed_stream_that_has_been_computed_outlives_its_core_and_its_ring`, in `tests/known_issues/test_slowed_streams.py`, is expected to fail.

## Cost

None.
