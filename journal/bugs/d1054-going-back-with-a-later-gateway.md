# D1054: The steps to go back left out a gateway that joined after the upgrade

State: mended

## How it showed

An independent test of the operator's tools followed them, once. That gateway had no copy, so it was started on 0.5 with the folder that 0.6 had written. The later model came back on every gateway, and the usage of its five requests was lost (P291).

## Cause

The page said to restore each gateway and run the same commands. Relay 0.5 cannot tell that a folder is of a later release.

## Fix

The page then said to remove such a gateway first. Since 0.7 there is [no going back](../one-release-at-a-time.md), and an earlier release cannot open a later one's folder.

## Test

`tests/agent/test_used_folder.py`.

## Cost

None.
