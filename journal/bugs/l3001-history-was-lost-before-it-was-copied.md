# L3001: Usage that was on no gateway that was left went unnamed

State: mended

## How it showed

In an independent test, two gateways joined one with 40,000 rows of usage, which was lost three seconds later. `relay remove` asked for no `--force`, and `--strict` exited 0 with half of the history (P113, P411).
Likewise, once three gateways that held a usage log had been removed by force, no total named it.

## Cause

A total knew only of the usage logs that it found, and its gaps only of gateways that were still in the cluster.

## Fix

The roster has the version that each usage log is known to have reached, and a gateway has the roster before it serves. A total names any usage log that falls short of that, with its days. See [statements](../usage-statements.md).

## Test

`test_new_gateways_know_of_the_usage_that_they_have_yet_to_be_given` in `tests/agent/test_keeping_usage.py`, and `test_a_usage_log_that_is_lost_with_its_three_holders_is_named_for_good` in `tests/agent/test_removal_guard.py`.

## Cost

About 65 bytes of the roster for each life of a coordinator that served. A new holder is still filled at 2,500 rows a second, so the window is as long as it was: it is now named.
