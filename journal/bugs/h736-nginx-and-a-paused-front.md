# H736: nginx went on giving requests to a front that was paused

State: mended

## How it showed

From the review of [H330](h330-what-others-defaults-do.md). Debian's nginx, with `deploy/nginx.conf`, gave requests to a socket that accepts and never answers. Each could wait an hour.

## Cause

The free nginx checks nobody's health. To it, a paused front looks just like one that is making a long reply which is not streamed, so a shorter timeout would cut such replies.

## Fix

Before each try, an `auth_request` probes the front, and turns to the next if it is silent for a second. The probe is a `CONNECT`, which any front refuses at once. `/health` would wait for a core, and behind callers with no key.
A paused front is sent no request, so it has none to run and bill on waking.

With one of two real fronts paused, 21 of 21 requests were answered, one of them a whole reply of 48 s, and usage was exact. The case of [W304](w304-a-retry-was-billed-twice.md) still passes.

## Test

`test_nor_does_nginx` and `test_a_front_that_wakes_behind_nginx_finds_no_request_to_run`, in `tests/agent/test_proxies.py`.

## Cost

A connection and two round trips for each request: 0.6 ms through nginx in all, on loopback. Fronts are drawn at random, and no longer by the fewest connections. nginx needs its `auth_request` module, which Debian's has.
