# H303: After scaling in, the API stayed closed at the next reboot

State: mended

## How it showed

An independent test of the operator's tools found it. With a key, `--stages 2`, `relay config set stages=1` and the worker removed, the gateway waited for another machine for ever. So did a lone `--rings 2`.

## Cause

Whether it needed other machines was worked out from its flags.

## Fix

It follows from what the cluster serves, after any flags that outrank that. More rings count only if another machine is on the roster.

## Test

`tests/agent/test_company.py`.

## Cost

None.
