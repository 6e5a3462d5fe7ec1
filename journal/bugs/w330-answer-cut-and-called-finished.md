# W330: an answer was cut short, and ended `length`

State: mended

## How it showed

An independent test of the core. A completion had its 200 and no token when a smaller spare took over and its core was killed. It ended `length` at 1,680 of 4,000 tokens.
Another, resumed with its fingerprint on a cluster with a smaller KV cache, ended so at 192 of 600.

## Cause

Each core guessed a stream's room from whether it had committed tokens, and from its own cluster's history.

## Fix

The front works out the room once, as it admits the request, and gives it to every core. It also checks each ending against it.
Where a KV cache sets the room, the reply's fingerprint has that size, as it already had for a truncated prompt. So a `resume` brings the room back with no new field.

## Test

The first two of `tests/simulator/test_carried_streams.py`, and of `tests/gateway/test_resume_checks.py`.

## Cost

Protocol 11. Under a cache that is smaller than the context, two replies of one model may differ in the end of their `system_fingerprint`.
