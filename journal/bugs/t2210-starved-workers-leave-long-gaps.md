# T2210: Workers that all keep pausing leave gaps of over 30 s

State: open

## How it showed

In virtual time, with 30 streams on two rings whose workers run for about a second between pauses, for 100 s. Its test first had a bound of 30 s, which was raised to 60 after a miss.

| pauses, s | longest gap, s: seed 0 | seed 1 | seed 2 |
|---|---|---|---|
| 2 | 13 | **86** | 7 |
| 3 | **42** | 21 | **39** |

Every stream was exact, and none failed.

## Cause

In the run of 86 s, two pauses in a row made all the streams of a ring suspects of harming it, and they went back two at a time. Each pair needed eight tokens from a ring that made one every few seconds.
A ring [clears its suspects](../fifty-thousand-streams.md#starved-workers) only by pausing with no request on it, and that one always had a pair. The 39 s were put down to the rings' own slowness, and the 42 s were not traced.

## Fix

Not made. The other ring's pauses could clear them, but one starved ring would then shelter a request that really kills stages.

## Test

`tests/known_issues/test_lost_machines.py` has the bound of 30 s. `tests/simulator/test_starved_workers.py` shows that no stream fails.
