# T354: A new drafter was never taken up after a `relay config set` on another gateway

State: mended

## How it showed

An independent test of the core found it. Not even a restart helped.

## Cause

The gateway that had the operator's files fetched a copy for the new spec, and stopped watching them.

## Fix

It goes on using them for any spec with the same files.

## Test

`test_a_new_drafter_does_though_another_gateway_has_changed_a_setting`.

## Cost

None.
