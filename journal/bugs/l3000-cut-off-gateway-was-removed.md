# L3000: `relay remove` of a gateway that was cut off lost its usage in silence

State: mended

## How it showed

An independent test cut one of three gateways off from the others, but not from its clients. `relay remove` exited 0, and `relay usage --strict` then exited 0 with 15 of 55 requests (P202, P411).
A later test needed only SIGTERM: the gateway that had stopped last was removed, with 40 of 50 requests on its disk alone.

## Cause

A gateway was taken for stopped if neither a direct call nor etcd could find it. The cut hid it from both.

## Fix

A gateway is removed only once it has said that it has stopped, and the others have the versions that it named. See [statements](../usage-statements.md). Anything else takes `--force`, which prints the days in doubt, and totals for those days go on naming it.

## Test

`tests/agent/test_removal_guard.py`, and `test_a_gateway_that_serves_while_its_agent_hangs_is_removed_only_once_it_has_stopped` in `tests/agent/test_keeping_usage.py`.

## Cost

A gateway that is dead looks the same, so it needs `--force` too, and `--strict` fails for good for the day of its loss and the day before. So does one that was stopped by Ctrl-C, until it is started and sent SIGTERM.
