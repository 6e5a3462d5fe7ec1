# S16: In an upgrade, a revocation was confirmed while the only serving gateway ignored it

State: mended

## How it showed

Two of three gateways had been upgraded, and were closed until the third was. `relay keys revoke` exited 0, and the third went on taking the key.

## Cause

Two were a majority, and a gateway of another version only did not count.

## Fix

A change of keys fails, and names the cause, if a gateway of another version answers. It still holds on the others. `relay remove` is not held up.

## Test

`test_a_revocation_is_not_confirmed_while_an_older_gateway_goes_on_taking_the_key` in `tests/agent/test_versions.py`.

## Cost

None.
