# T5: A live gateway was silent for 10 s, and then answered 503

State: mended. A request is accepted or refused 4 s after it comes.

## How it showed

A request that came 1 to 3 s after a stage died, with no spare, got no byte for 10 s. Clients are told to expect one every 5 s.

## Cause

A stalled ring is open but takes nothing, so the request was queued without being accepted. It was refused only after 10 s, or longer on a slow ring.

## Fix

After `Timing.reply_s` a request is accepted, and so kept alive, if a ring that can hold it is open or starting. Otherwise it is refused.

## Test

`test_a_request_that_comes_as_its_ring_fails_is_refused_before_a_keep_alive_is_due`, in `tests/simulator/test_after_a_fault.py`.

## Cost

If its ring is down and is replaced 4 to 10 s after it came, a request now gets a 503, as one that came a little later always did.

## Attempts to break it

Each way in which a request can wait unaccepted was read: queued, sent to a ring, waiting for a larger one, or a suspect. All pass through the same check at every tick.
