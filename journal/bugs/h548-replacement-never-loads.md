# H548: A replacement that never finishes loading keeps its stage from a sound spare

State: open

## How it showed

A review of what the journal admits found it. Streams wait up to 12 minutes, as the manual says. But a spare that joins meanwhile is not given the stage.

## Cause

Nobody can tell a slow load from one that has hung, so only the worker's own watchdog ends it, after 30 minutes.

## Fix

None was tried. A spare that has loaded those layers could take the stage.

## Test

`tests/known_issues/test_repairs.py` has an expected failure.

## Cost

None.
