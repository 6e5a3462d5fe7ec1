# H3021: Running streams that lost their coordinator waited behind the whole queue

State: mended. The fix holds where the ring has pages to spare. Where it has none, they still wait ([H3295](h3295-carried-streams-wait-for-pages.md)).

## How it showed

An independent test at the limits found it. 500 tenants shared a ring that ran about 150 streams. When a coordinator was killed, all of its streams stopped in mid-answer, for up to three minutes, while hundreds of new requests began.

## Cause

The next coordinator queued a carried stream as it does a client's `resume`, which passes only its own tenant's requests. The ring had meanwhile given its place away.

## Fix

[A stream that was running has queues of its own](../moving-streams.md), which go first at the coordinator, and needs no free place. A prompt whose prefill had begun has its tenant's next turn at once.

## Test

`test_running_streams_go_on_at_once_on_a_ring_that_is_full_and_has_a_queue`, and the stories with `carried` in `tests/placement/test_placer.py`.

## Cost

A full ring can have more streams than its limit, and so be slower, until as many have ended as were carried. New requests wait for that.
