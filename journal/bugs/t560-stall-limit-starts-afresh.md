# T560: A stream's limits on waiting started afresh when its core was lost

State: mended

## How it showed

An independent test of clients' records found it by reading. In virtual time, under `--stall-s 30`, a stream whose core was lost 20 s into a stall ended after 50 s (P29).
One that waited for a replacement to load ended after 501 s, where the deadline for any wait was 300 (P164). Each further loss added as much again.

## Cause

The front counted `--stall-s` from the core's loss, and the next core counted both limits from when it got the stream.

## Fix

A core's heartbeat says how long none of its rings has taken requests or been loading. The front counts a stall from then, or from the stream's last token if that is later.
It tells the next core that time, and how long the client has had no token.

## Test

`test_the_time_that_a_stream_was_stalled_at_a_lost_core_counts_towards_its_limit` and `test_the_deadline_for_any_wait_does_not_start_afresh_at_the_next_core`.

## Cost

`Standing` and `Start` each have a new field. A stream that stalls alone, on a ring that serves others, still gets a whole `--stall-s` at the next core. The deadline for any wait bounds that.
