# H394: a request that had only waited its turn ended `stalled`

State: mended

## How it showed

Seed 49102 of the simulator, with windowed layers, 65 s after healing. A request had its 200, and then waited for pages that its tenant's slow stream held, until the deadline for any wait.

## Cause

The deadline gave `full` only to a request that was still under `--max-queue-s`. One leaves that as soon as it is behind nobody, which may be long before it begins.

## Fix

A request that has not begun by the deadline ends `full`, as the API's page says.

## Test

"one that has not begun by the deadline was not stalled", in `tests/placement/test_placer.py`.

## Cost

None. The request still ends with an error.
