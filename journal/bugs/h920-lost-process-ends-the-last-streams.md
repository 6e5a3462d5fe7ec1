# H920: A lost process ended the streams that the only ring was finishing

State: mended

## How it showed

An independent test of the fixes of [H800](h800-smaller-cache-fails-a-stream.md) and [H831](h831-resume-refused-while-the-old-model-finishes.md) found it. While a change waited for a stream on the only ring, the only core was killed, and restarted. The machines were posted away at once, and the stream ended `stalled` (P110, P269). The same test has a case for the loss of a worker (H923).

## Cause

The step took one look for the truth. A core that is missing, or that no front has found yet, shows no stream. A ring that has lost a stage shows no work.

## Fix

The machines also stay while a core of the old pool has been missing for under 30 s or seen for under 5 s, and for 60 s while a ring with streams is repaired.

## Test

`test_the_only_ring_stays_for_a_stream_that_has_just_lost_a_process`.

## Cost

New requests wait that much longer, and up to 5 s with no fault. A stage that takes over a minute to load again still loses its streams to the change.
