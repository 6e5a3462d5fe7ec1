# S460: the local operator's key goes to whatever listens on the port

State: open

## How it showed

An independent test of the operator's tools found it by reading, and a test with a stand-in server confirms it.

## Cause

So that it needs no key on a gateway's machine, `relay status` answers a 401 from a local port with a key that is derived from `operator-secret` and the port. An agent sends the same to its own API. Neither knows who listens: it may be another user's program while Relay is stopped, or a tunnel. The key lasts, and is good from anywhere, as the tenant `operator`. It is no admin key.

## Fix

None yet. Checking the listener's user misses a tunnel, and taking the key only from loopback misses a proxy. The gateway should prove that it has the secret before it is sent anything. Deleting `operator-secret` from `~/.local/state/relay`, and restarting, ends a key that has leaked.

## Test

`test_a_stranger_on_the_port_is_given_no_key_that_a_gateway_would_take`, which is expected to fail.

## Cost

None so far.
