# H545: Two slow stages both stay, and one gateway's bad path replaces a sound one

State: open

## How it showed

A review of what the journal admits found it, in [limping](../limping.md). Both show in the simulator. Two stages with slow links are replaced, but two with slow processors are not (P45).

## Cause

A stage is held to its slowest witness, which is the other slow one. And only the elected gateway's pings count, so a path whose delay keeps changing looks like a stage that keeps pausing.

## Fix

None was tried. A median of witnesses would blame sound stages on a ring of unlike machines, and a vote needs gateways to publish what they see.

## Test

`tests/known_issues/test_repairs.py` has an expected failure for each.

## Cost

None.
