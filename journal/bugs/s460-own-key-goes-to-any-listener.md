# S460: the local operator's key went to whatever listened on the port

State: mended

## How it showed

An independent test of the operator's tools found it by reading, and a test with a stand-in server confirmed it.

## Cause

So that it needs no key on a gateway's machine, `relay status` answered a 401 from a local port with a key that is derived from `operator-secret` and the port. An agent sent the same to its own API. Neither knew who listened: it may be another user's program while Relay is stopped, or a tunnel.

## Fix

The listener is first sent a challenge, and must answer with a hash of that, of the key and of its own address. So a stranger can neither use an old answer nor ask the gateway for one. Checking the listener's user would miss a tunnel, and taking the key only from loopback would miss a proxy.

## Test

`tests/gateway/test_own_key.py`.

## Cost

One more local request for each. `relay status` of 0.6 needs a key for a gateway that still runs 0.5, and for one behind a local proxy.
