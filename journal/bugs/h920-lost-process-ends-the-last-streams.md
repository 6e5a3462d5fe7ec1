# H920: A lost core ended the streams that the only ring was finishing

State: mended

## How it showed

An independent test of the fixes of [H800](h800-smaller-cache-fails-a-stream.md) and [H831](h831-resume-refused-while-the-old-model-finishes.md) found it. While a change waited for a stream on the only ring, the only core was killed, and restarted. The machines were posted away at once, and the stream ended `stalled` (P110, P269).

## Cause

The step took one look for the truth. A core that is missing, or that no front has found yet, shows no stream. One that has only just registered seems to give the old pool new requests, which was borne only in the first 30 s of the wait.

## Fix

The machines also stay while a core of the old pool has been missing for under 30 s or seen for under 5 s. The 30 s for which a core may go on giving it requests are counted from when it begins to say so.

## Test

`test_the_only_ring_stays_for_a_stream_that_has_just_lost_a_process`, for the core.

## Cost

New requests wait that much longer, and up to 5 s with no fault.
