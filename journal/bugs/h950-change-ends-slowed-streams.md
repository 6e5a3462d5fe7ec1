# H950: A change on the only ring ended the streams that a limit had slowed

State: mended

## How it showed

An independent test of the limits found it. `relay model replace` on the only ring returned after 44 s, and two streams that were [paced](w521-long-answers-passed-the-limit.md) ended `stalled` (P90, P114, P269).

## Cause

A paced stream leaves its ring while 512 of its tokens are held back. The change took an idle ring to mean that the streams only awaited their readers, and so waited for 30 s.

## Fix

The core of a retiring pool computes its slowed streams to their end, as in a drain, and holds the tokens for their clients. The ring must also have had no work for 5 s, since a stream on its way back is not on it.

Waiting for those streams at their own pace was tried first, and caused [D1062](d1062-the-pause-outlasts-stall-s.md).

## Test

`test_a_retiring_pool_computes_a_slowed_stream_at_once_and_then_needs_no_ring` in `tests/simulator/test_pacing.py`, and `test_the_only_ring_stays_for_a_stream_that_leaves_it_and_comes_back`.

## Cost

A slowed stream is computed to its `max_tokens`, though its client may leave sooner. The pause lasts as long as that takes, as for any other stream. Its held tokens are then only in its core ([H1091](h1091-held-tokens-die-with-their-core.md)).
