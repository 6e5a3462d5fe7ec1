# W663: A core that woke freed the place of a stream that ran elsewhere

State: mended

## How it showed

Found by an independent test of the accounts. Under `--max-streams 1`, a core was paused for 3 s and its stream was carried. Once it woke, a second stream began beside that one, five times of five.

## Cause

The first fix of [W570](w570-an-ended-stream-held-its-place.md) guessed by time which core had a stream last. The woken core told of it last, and then of its end.

## Fix

The front's ticket says which try is the latest.

## Test

`test_a_carried_stream_holds_its_place_until_it_ends_at_its_latest_core` in `tests/gateway/test_tenant_limits.py`.

## Cost

None.
