# T15: `relay distill` passed its share of the disk, filled it, and lost the run

State: mended

## How it showed

Found by a tester of the operator's tools. With 16 MB free, it used all, and ended in a traceback (P106).

## Cause

The share was looked at only between batches.

## Fix

A batch is kept only as far as the share goes.

## Test

`tests/speculation/test_collecting.py`.

## Cost

None.
