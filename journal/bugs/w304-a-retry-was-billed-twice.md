# W304: A request that a proxy sent again was billed twice

State: mended, for the second time.

## How it showed

An independent review stopped one of two fronts behind `deploy/nginx.conf`. Clients were told 4 requests and 2,400 tokens, and billed 6 and about 2,880.
On 0.7 an independent test of the proxies saw it again: nginx dropped a `stalled` with its prefix, so the client was told no token and billed for 123.

## Cause

A 503 may be a refusal, or the end of a whole reply that was accepted and is billed. nginx repeated both, and also any request whose connection had broken.
0.6 hid that by matching a retry's body to the failed request. 0.7 took that out, and left the file as it was.

## Fix

nginx repeats only a GET, a request of which no byte was sent, and a refusal. It cannot read a reply and still pass it on, so a refusal needs its own status: a proxy that sends `X-Relay-Will-Retry: 1` is refused with a 421.
A front that is stopping also answers the probe with a 503, so that no request meets it as it exits. HAProxy already repeated only a connection that had failed.

Two options lost. Another status for an accepted request's error would change what 0.7 documented, and what SDKs retry. Not billing such an error would make its prefix free.

## Test

In `tests/agent/test_proxies.py`: `test_an_error_with_a_prefix_reaches_its_client`, `test_nginx_repeats_no_request_that_a_front_has_dropped` and `test_nginx_passes_on_a_request_that_was_refused`.

## Cost

The clients of a front that is killed get a 502 from nginx, and must ask again themselves.
