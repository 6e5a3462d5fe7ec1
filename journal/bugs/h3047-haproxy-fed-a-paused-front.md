# H3047: `deploy/haproxy.cfg` gave a paused front requests for a minute

State: mended

## How it showed

An independent test of the proxies paused one of two fronts. Requests that were sent 10, 22 and 49 s later had no answer.

## Cause

The check was `/health`, which may wait for a coordinator, so it was given 20 s, three times.

## Fix

The check is nginx's probe, a CONNECT, with 1 s. Its status says at once whether the front can serve, has no ring, or is stopping. If no front passes, any that answers gets the requests, as before.

## Test

`test_haproxy_passes_over_a_front_that_does_not_answer_its_probe` in `tests/agent/test_proxies.py`.

## Cost

A paused front still gets requests for about 6 s.
