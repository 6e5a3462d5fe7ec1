# H3063: A ring that has shrunk to its gateway's machine never serves after a reboot

State: open. Found by an independent test of paths, NAT and rings that shrink.

## How it showed

A cluster with keys and `--stages 2` lost its other machine, which was removed. It served on one machine, but after a restart it waited for ever for another to call (P468).

## Cause

`_needs_others` takes `--stages` for a minimum, so the gateway believes that it can serve nothing alone. It then waits for a witness of its keys.

## Fix

Proposed: if every other machine has been removed, go by the saved plans. A gateway that is restored from before its first joiner must still wait.

## Test

Expected to fail in `tests/known_issues/test_shrinking.py`.
