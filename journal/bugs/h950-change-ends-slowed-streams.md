# H950: A change on the only ring ended the streams that a limit had slowed

State: mended

## How it showed

An independent test of the limits found it. `relay model replace` on the only ring returned after 44 s, and two streams that were [paced](w521-long-answers-passed-the-limit.md) ended `stalled` (P90, P114, P269).

## Cause

A paced stream leaves its ring while 512 of its tokens are held back. The change took an idle ring to mean that the streams only awaited their readers, and so waited for 30 s.

## Fix

The core of a retiring pool says whether it has paused streams, and those count as work. The ring must also have had no work for 5 s, since a stream on its way back is neither paused nor on it.

Waiting for any open stream would have been simpler. But then one slow reader of a finished answer would keep every new request waiting for ten minutes.

## Test

`test_the_only_ring_stays_for_a_stream_that_leaves_it_and_comes_back`, and the last of `tests/simulator/test_pacing.py`.

## Cost

The pause lasts as long as the slowed streams, where it ended after 30 s. Once it has passed `--stall-s`, every tenant's new requests fail, though the ring is mostly idle. In a real run, one stream at 2,500 tokens a minute made it 130 s ([D1062](d1062-the-pause-outlasts-stall-s.md)). The wait still ends after ten minutes, and a stream that is paused then ends `stalled`.
