# L607: a reboot spread damaged weights, and the sound copies were deleted

State: mended

## How it showed

An independent test of the operator's tools found it. It zeroed 4 KiB on the machine of `relay serve`.

## Cause

Each start read MODEL again, and took any difference for an edit.

## Fix

Where another gateway has a copy, other weights in the same place are not served. The terminal says so, and the gateway fetches the sound ones. A lone gateway has no other copy, and serves what is there.

## Test

`tests/agent/test_served.py`: “weights that are damaged”.

## Cost

With several gateways, new weights in the old place need `relay model replace`.
