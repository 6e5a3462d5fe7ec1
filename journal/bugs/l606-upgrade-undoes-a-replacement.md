# L606: a setting during an upgrade made `relay serve` undo a replacement by 0.5

State: mended

## How it showed

An independent test of the operator's tools found it. `relay config set` went to an upgraded gateway before `relay serve` was upgraded.

## Cause

The migration looked for unnoted commands only in the current pool, which now had notes.

## Fix

It looks at every pool that has served since that of `relay serve`.

## Test

`tests/agent/test_served.py`: “a replacement by the last release”.

## Cost

None.
