# W3301: After Ctrl-C, an earlier copy of `accounts/` gave a total that was called whole

State: mended

## How it showed

An independent test of the statements copied the only gateway's `accounts/`, served on, stopped it with Ctrl-C, and put the copy back, as the manual says. `relay usage --strict` exited 0 with 5 of 25 requests (P411). After SIGTERM it named the gap.

## Cause

Only a drain ended with a statement, so the roster beside that folder had no version of the last usage log.

## Fix

Every stop ends with a statement of the versions. After Ctrl-C it is only saved on the gateway's own disk, and does not say that it has handed anything over.

## Test

`test_accounts_that_are_older_than_a_stop_by_ctrl_c_are_a_gap` in `tests/agent/test_keeping_usage.py`.

## Cost

One write of the roster at Ctrl-C, and up to 10 s more if the accounts process hangs. A gateway that is killed makes no statement, so [that case is left](../usage-statements.md#what-is-left).
