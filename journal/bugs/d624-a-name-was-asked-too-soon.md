# D624: tests asked for a machine's name before it had joined

State: mended

## How it showed

The set-up of `tests/agent/test_tenants.py` once failed, on full cores.

## Cause

Its wait for a whole cluster asked every gateway's name as soon as the first served. One was still starting, and had none.

## Fix

A test's machine gives its name once it has been admitted, and fails only if it exits or never is.

## Test

Those tests. No change to Relay was needed.

## Cost

None.
