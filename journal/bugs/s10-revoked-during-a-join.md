# S10: A token admitted a machine for up to 4 s after its revocation

State: mended

## How it showed

Found by a tester of the operator's tools. A joiner that delayed the gateway's call back was admitted, as a gateway, after `relay token --revoke` had returned.

## Cause

The token was checked before the call back, and not after.

## Fix

The gateway catches up and checks it again, and then enters the machine without waiting for anything.

## Test

`tests/agent/test_admission.py`.

## Cost

One more exchange among the gateways for each join.
