# H1032: A drain forgot the streams that a limit had slowed

State: mended

## How it showed

An independent test of the core sent the only worker SIGTERM while a tenant's limit slowed a long answer. The worker left in 3 s, and the stream ended `stalled` at token 3,082 of 3,600 (P326, P327).
With `relay drain` and a smaller spare, such a stream ended `cache_too_small` (P325). That was reported as H1034.

## Cause

A stream that is far ahead of its client is paused, and is then on no ring. The worker and the planner go by what the ring holds, so they found it idle.

## Fix

While a ring has a worker that is draining, a paused stream goes back to the rings, unless one that stays has as much room as it may need. It then counts as any other stream does, and its client keeps its pace.
The planner gives a stage to a smaller spare only after 3 s of a drain, by when those streams are back.

## Test

`test_the_only_worker_does_not_leave_before_a_slowed_stream_has_its_tokens`, and the two that follow it in `tests/simulator/test_pacing.py`.

## Cost

During such a drain a slowed stream may be computed to its `max_tokens`, past an ending that its client has yet to reach. A drain to a smaller spare takes at least 3 s.
