# S11: A gateway that joined on loopback ignored the cluster's keys

State: mended

## How it showed

Found by a tester of the operator's tools. `serve --api-keys FILE` gave 401 to a caller with no key. A gateway that joined it on loopback, as behind nginx on the same host, gave 200, and said nothing.

## Cause

Whether to demand a key was decided once, at the start, from the gateway's own address. Loopback was taken to mean that nobody else could call.

## Fix

It is the cluster's fact, and only grows: `Roster.demands_keys` is set by the first key or the first `--api-keys`. The gate asks at each request, so a gateway that
is running begins to demand keys too. One that can take none names the command. See [API keys](../api-keys.md).

## Test

`test_a_gateway_on_loopback_demands_a_key_once_another_has_a_file` in `tests/agent/test_keys.py`, and the change `demanded` in `tools/histories.py`.

## Cost

A cluster cannot go back to having no keys, even with `--allow-unauthenticated`.
