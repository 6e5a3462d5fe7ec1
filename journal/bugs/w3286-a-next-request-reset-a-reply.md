# W3286: A pipelined request made the kernel drop a slow reader's last bytes

State: mended

## How it showed

An independent test of the outlet read two replies slowly, and sent a further request every 30 kB. Both ended in a reset. The stream had 341 tokens, and was billed for 400.

## Cause

A connection was closed once the kernel had its last byte. But a closed socket that receives anything answers with a reset, and drops what it holds.

## Fix

A close ends only our direction at first. The socket stays, and is read, until the client has acknowledged every byte.

An exit waits for no client, so one that sends more after Ctrl-C can still lose its ending.

## Test

`test_a_client_that_sends_more_after_the_close_still_gets_the_last_byte` in `tests/gateway/test_outlet.py`.

## Cost

A closing connection keeps its descriptor for a round trip more, or for two minutes if its client is deaf. It is polled every 50 ms.
