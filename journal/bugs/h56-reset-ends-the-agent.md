# H56: Interrupting one gateway ended its agent, and all of `relay up`

State: mended

## How it showed

Found by the audit, in `gateways` with seed 101 (P6, P10). The code was the same in 0.4.0.

## Cause

The agent asks its gateway for `/health` four times a second. If the connection is reset just after it opens, uvloop has dropped its socket by the time that
httpx asks about TLS, and an `AttributeError` comes out. Callers handled only httpx's own errors. Against a server that resets every connection, 143 calls in 1,000 ended so,
and none under asyncio's own loop. The clients of etcd and of the agent had the same hole.

## Fix

All three use one client, in `transport/http_client.py`, which turns that into a `ConnectError`.

## Test

`tests/transport/test_http_client.py`.

## Cost

None.
