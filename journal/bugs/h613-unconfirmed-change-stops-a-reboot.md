# H613: a replacement that was never confirmed stopped a reboot

State: mended

## How it showed

An independent test of the operator's tools found it. The power failed during a `replace` on the only ring, and the new files did not survive.

## Cause

The start overlooked the pool that is served again if a change is given up.

## Fix

It counts that one too. And a change is given up at once if the only gateway has lost its files.

## Test

`tests/agent/test_served.py`: “a replacement that is lost before it is confirmed”.

## Cost

None.
