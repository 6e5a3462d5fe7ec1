# H5: The gateway froze for everyone when a prompt being scored no longer fitted

State: mended. A reader that has had no token now waits or raises, so the loop that asks for the first cannot spin.

## How it showed

A long prompt with `echo` and `logprobs` was being read when its ring failed over to a slightly smaller spare. The gateway took a whole
core and answered nothing, not even `/health`.

## Cause

`Stream.read` said "out of room" at once, without awaiting, and the handler asked again until it had a token.

## Fix

[W2](w2-failover-cuts-answer.md) makes this a wait and then an error. Besides, `Stream.read` reports the end of the context only after a token.
So it returns no tokens only after it has waited, or to a caller that has had some.

## Test

`test_a_prompt_that_no_longer_fits_gets_an_error_and_its_reader_never_spins`, in `tests/simulator/test_cache_limits.py`.

## Cost

None.

## Attempts to break it

Each way out of `Stream.read` was read for one that neither waits, raises nor follows a token. There is none.
