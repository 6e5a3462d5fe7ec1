# H545: Two slow stages both stay, and one gateway's bad path replaces a sound one

State: partly mended

## How it showed

A review of what the journal admits found it, in [limping](../limping.md). Both show in the simulator. Two stages with slow links are replaced, but two with slow processors are not (P45).

## Cause

A stage is held to its slowest witness, which is the other slow one. And only the elected gateway's pings count, so a path whose delay keeps changing looks like a stage that keeps pausing.

## Fix

A witness excuses nobody if two others find it three times as slow as themselves. So on a ring of four or more, two slow stages are replaced in turn. A median of witnesses would blame sound stages on a ring of unlike machines.

The unsteady path is open. We tried the stage's two neighbours as witnesses, in a patch to the simulated cluster. A later stage was excused if the round trips of both had varied by under a third of what the gateway saw.

| the neighbours ping | the sound stage stays | a stage that pauses for 75 ms in each 100 is replaced |
|---|---|---|
| at their heartbeats, as now | yes | at two phases of four |
| every 0.23 s, as gateways do | yes | at all four, within 5.5 s |

So the second would mend it. It needs a new field in `Load`, and changes the timing of every worker's pings, on which the finding of slow paths rests. It has had only these five runs, and is not built.

## Test

`test_stages_with_slow_processors_are_replaced`, in `tests/simulator/test_repairs.py`. The unsteady path is expected to fail in `tests/known_issues/test_repairs.py`.

## Cost

None.
