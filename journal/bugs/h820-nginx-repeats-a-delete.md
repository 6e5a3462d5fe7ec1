# H820: nginx sent an operator's `DELETE` twice

State: mended

## How it showed

An independent test of the clients found it. Behind `deploy/nginx.conf`, a `DELETE` or `PUT` under `/admin/` that one front dropped went to the other too (P241). It was shown with the real nginx before mock fronts.

## Cause

By default nginx repeats any method that HTTP calls idempotent.

## Fix

It repeats nothing under `/admin/` by itself. That alone would fail every other command while a front is dead, so a second try is made for a `GET`, or if no byte was sent.
Those requests have an upstream of their own, which leaves out a front that has just failed.

## Test

The last two of `tests/agent/test_proxies.py`. The first shows the bug, and the second guards against the simpler fix.

## Cost

The file lists the fronts twice. A command tries at most two, as any other request does. If every front fails at once, `/admin/` gets a 502 for up to 2 s.
