# W621: half of a `relay config set` held, though it exited 1

State: mended

## How it showed

An independent test of the operator's tools suspected it, when a `relay model replace` overtakes it as the only ring restarts. It was not shown on real processes, only by the test below.

## Cause

The replacement inherited the settings of a pool that had its names, but was not yet confirmed.

## Fix

It waits until that change of settings is confirmed or given up.

## Test

`tests/agent/test_served.py`: “a replacement inherits settings only once”.

## Cost

Such a replacement waits, for up to ten minutes.
