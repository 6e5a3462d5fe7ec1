# H321: Relay's own client starved in a queue, and retried final errors

State: mended

## How it showed

Independent tests of the clients. Behind a queue of 24 s, `relay complete` was never served, while 272 other requests were. After `non_finite` it asked again for all of its patience.

## Cause

One timeout of 15 s covered both the wait for a status, which may take 25 s, and that for a chunk. Each retry joined the back of the queue. And the client kept its own list of final errors, which had fallen behind the gateway's.

## Fix

It waits 40 s for a status. `ApiError` decides whether another try may help, and says so in its body and in `x-should-retry`. The client's list is left only for gateways of 0.5.

## Test

`tests/gateway/test_retrying.py`.

## Cost

A gateway that is paused before it has sent a status is left after 40 s, and not 15.
