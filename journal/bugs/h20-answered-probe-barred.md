# H20: A request that a stop ended early was barred, though it was answered again and again

State: mended. A whole answer clears a request, however it ends.

## How it showed

Found by a tester of the core. A monitor repeated one seeded request, which a stop string ended in under eight tokens. At the fourth unrelated failure it got `harmful`.

## Cause

[H12](h12-waits-after-a-fault.md) cleared only a request that reached `max_tokens`. Stops are found by the API, which then closed the stream just as for a client that had hung up.

## Fix

The API now says that the answer was whole (`Stream.finish`). Its case is set aside, and comes back only if the ring fails just afterwards. Dropping it at once
would let a harmful request hide behind a stop, since the ring runs a little past one.

## Test

`test_a_request_that_a_stop_ends_early_is_cleared_by_each_whole_answer`, and the test after it, in `tests/simulator/test_harmful_requests.py`.

## Cost

None.
