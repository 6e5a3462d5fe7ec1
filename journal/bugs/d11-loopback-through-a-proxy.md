# D11: With `http_proxy` set, commands could not reach a gateway on loopback

State: mended

## How it showed

`relay status` said to start a server that was running. `relay complete`, `chat`, `distill --url` and the client went the same way.

## Cause

httpx sends even loopback to the proxy, unless `no_proxy` lists it.

## Fix

Each makes its client with `transport/http_client.py`, which heeds a proxy only for other hosts.

## Test

`test_loopback_is_reached_past_any_proxy` in `tests/gateway/test_commands.py`.

## Cost

None.
