# W2: A failover to a smaller spare cut my answer short, and called it finished

State: mended. An answer ends with `length` only on filling the largest cache that a ring has had since it was admitted.
Short of that it waits for a larger ring, and then gets the error `cache_too_small`, with its prefix.

## How it showed

A stage was killed under a long prompt, and its spare had a little less memory. The client got 3 tokens, `length` and `[DONE]`.
Without the fault it got 150. The simulator and its tests accepted that ending.

## Cause

The placer ended any stream that no present ring could hold, and the reader took that for the end of the context.

## Fix

A record keeps `room_slots`, the largest cache in its life. Only that is its context. A request that is still queued when the cache
shrinks leaves the queue and waits as a lost stream does, so it holds up nobody.

A gateway cannot know what context a resumed stream began with: it may itself have started after the cache shrank. So each
plan remembers the largest cache that its ring has had, and a resumed stream ends with `length` only on filling the largest of those.

## Test

`tests/simulator/test_cache_limits.py`. Two of its tests required the cut answer, and now require the error. The simulator's client fails any
run in which `length` comes short of the cache that was shown as the answer began, or a stream is refused that a ring could hold.

## Cost

A new error code. A stream that cannot go on waits 25 s before it hears so. (At first it waited all of `--stall-s`, and clients timed out.) Once a cluster's cache has shrunk,
a resumed stream that fills it gets the error even if it began afterwards. A plan has a new field, `earlier_pages`.

## Attempts to break it

One broke, and is mended. At first every resumed stream that filled the cache got the error, though nothing had shrunk, so its two parts
did not join into the unbroken reply. `test_a_resumed_stream_ends_with_length_on_filling_a_cache_that_has_never_been_larger` shows it.
The plans' memory is lost only if etcd and every gateway lose theirs together. A new setting does that: see [W42](w42-new-setting-cuts-an-answer.md).

The API was read for another way to the same cut: it trims `max_tokens` to the model's context and never to the cache, so a resumed request keeps its limit.
A request that is admitted after a shrink ends with `length` at the `max_model_len` that it was shown, as promised.
