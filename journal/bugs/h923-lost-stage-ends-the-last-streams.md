# H923: A lost stage ended the streams that the only ring was finishing

State: mended

## How it showed

An independent test of the core found it, with [H920](h920-lost-process-ends-the-last-streams.md). Over 30 s into a change's wait for a stream on the only ring, a worker was killed, and restarted. The stream ended `stalled` (P4, P46, P269).

## Cause

After 30 s the change waits only for a ring that is computing. One that has lost a stage is not, so its machines were posted away.

## Fix

They stay for 60 s while a ring with streams is repaired, and then until it has been idle for 5 s.

## Test

`test_the_only_ring_stays_for_a_stream_that_has_just_lost_a_process`, for the worker.

## Cost

New requests wait that much longer. A stage that takes over a minute to load again still loses its streams to the change. So does any fault after the first ten minutes of the wait.
