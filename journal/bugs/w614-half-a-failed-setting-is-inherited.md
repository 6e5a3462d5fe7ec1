# W614: half of a `relay config set` held, though it exited 1

State: mended

## How it showed

An independent test of the operator's tools found it. A `relay model replace` overtook it while the only ring restarted.

## Cause

The replacement inherited the settings of a pool that had its names, but was not yet confirmed.

## Fix

It waits until that change of settings is confirmed or given up.

## Test

`tests/agent/test_served.py`: “a replacement inherits settings only once”.

## Cost

Such a replacement waits, for up to ten minutes.
