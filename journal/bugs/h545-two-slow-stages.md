# H545: Two slow stages both stay, and one gateway's bad path replaces a sound one

State: partly mended

## How it showed

A review of what the journal admits found it, in [limping](../limping.md). Both show in the simulator. Two stages with slow links are replaced, but two with slow processors are not (P45).

## Cause

A stage is held to its slowest witness, which is the other slow one. And only the elected gateway's pings count, so a path whose delay keeps changing looks like a stage that keeps pausing.

## Fix

A witness excuses nobody if two others find it three times as slow as themselves. So on a ring of four or more, two slow stages are replaced in turn. A median of witnesses would blame sound stages on a ring of unlike machines.

The unsteady path is open. A vote needs gateways to publish what they see, and was not tried.

## Test

`test_stages_with_slow_processors_are_replaced`, in `tests/simulator/test_repairs.py`. The unsteady path is expected to fail in `tests/known_issues/test_repairs.py`.

## Cost

None.
