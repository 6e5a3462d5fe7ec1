# W834: A worker that was off undoes going back to 0.5

State: open

## How it showed

An independent test of the operator's tools found it. A cluster was upgraded, had its model replaced, went back, and was upgraded again. A spare that had been off since the replacement then returned, and the cluster switched to that model with no command (P291).

## Cause

The spare's sealed roster has the pools that [going back](h710-going-back-serves-nothing.md) undid. Relay 0.5 records nothing of that, so it looks just like a restore from a backup, after which the workers' word must hold.

## Fix

None was tried. An upgrade could note when 0.5 last started, and close the earlier pools that only a worker knows. That would trust clocks, and could undo a confirmed change after a real restore.

## Test

`tests/known_issues/test_going_back.py` has an expected failure.

## Cost

None.
