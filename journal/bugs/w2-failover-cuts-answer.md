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

A gateway cannot know what context a resumed stream began with: it may itself have started after the cache shrank. An error
beats a wrong answer, so a resumed stream that fills the cache always gets the error.

## Test

`tests/simulator/test_cache_limits.py`. Two of its tests required the cut answer, and now require the error. The simulator's client fails any
run in which `length` comes short of the cache that was shown as the answer began, or a stream is refused that a ring could hold.

## Cost

A new error code. A stream that cannot go on waits 25 s before it hears so. (At first it waited all of `--stall-s`, and clients timed out.) A resumed stream that fills a cache which
never shrank has every token, but an error in place of `length`.
