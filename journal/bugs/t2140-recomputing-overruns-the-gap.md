# T2140: With no spare, a lost machine costs more than 20 s once its streams take about 12 s to compute again

State: open

## How it showed

In the simulator, with four stages of one layer and prompts of 400 tokens. *Work* is the time that the new ring's longest stage needs for the rows that were held.

| streams | work | gap, worker killed | gap, power lost |
|---|---|---|---|
| 10 | 6.6 s | 9.8 s | 12.9 s |
| 10 | 11.7 s | | 19.4 s |
| 10 | 13.4 s | 18.6 s | **21.5 s** |
| 20 | 13.4 s | **20.1 s** | **23.2 s** |
| 10 | 17.0 s | **22.8 s** | **25.9 s** |

On real processes under 300 streams, [an audit](../audits/86e8e0c4.md) saw 17.9 s for a machine and **20.6 s** for a city, on a Xeon Ice Lake.

## Cause

Every stage computes every row again, since a page belongs to one range of layers. The split comes after 1 s if the worker was killed, and after 4 s if it may [only have paused](t2141-a-short-pause-splits-a-busy-ring.md).
The work then takes 1.3 to 1.4 times its own time, since the streams that are back share the ring.

## Fix

Not made. Holding back the streams that are back would gain at most that overhead, at the cost of their gaps. [A cache by layer](../fitting-rings.md) would remove most of the work.

## Test

`tests/known_issues/test_lost_machines.py` has the loss of power at 13.4 s of work. `test_a_ring_waits_for_its_machine_only_as_long_as_its_streams_can_afford` holds lighter work, and the killed worker of the third row, to 20 s.
