# Getting streams back after a stage is lost

*Standbys have since become [twin rings](twins.md). The script named here ran at commit 9fe4d89.*

**The problem.** A replacement holds no cache. 300 streams have about 250,000 rows behind them, and a
stage runs 25,000 a second, so prefilling them again stalls the last stream for ten seconds and more.

**Three designs, all built.** Each is the one before plus something, and falls back to it.

1. **Re-prefill.** Every request is submitted again, and every stage runs every row.
2. **Replay.** Each page also keeps its rows' *outputs*. A stage that finds a row in its prefix cache hands
   on the saved output without running it. So only the replacement computes.
3. **Standby.** A stage sends each committed page to a worker in its own city, which files it in its own prefix
   cache. After a failover every stage then has a hit, and the head skips all but the last page or two.

`python -m experiments.failover`: virtual time, `harbourline`, 300 streams of about 810 tokens each when
the stage is killed, speculation off, one deterministic run each. Every output was exact.

| design | killed | shortest and longest gap | rows run again, stages 0 to 3 |
|---|---|---|---|
| re-prefill | the head | 1.55, 12.33 s | 243k on each |
| replay | the head | 1.39, 12.27 s | 243k, 1.7k, 1.8k, 1.9k |
| standby | the head | 1.16, **1.58** s | 1.6k, 1.7k, 1.8k, 1.9k |
| re-prefill | Perth | 1.54, 12.31 s | 243k on each |
| replay | Perth | 1.69, 12.74 s | 3.7k, 3.7k, 243k, 1.9k |
| standby | Perth | 1.12, **1.54** s | 1.7k, 1.7k, 1.7k, 1.9k |

**Replay saves three quarters of the work and none of the time.** Re-prefill is already a pipeline, so it
takes as long as one stage does, and that stage is the replacement either way. Replay is even a little slower,
since the head first hopes for a hit and learns otherwise a trip later. We kept it because the same
saved outputs let each stage evict on its own (see [the prefix cache](prefix-cache.md)).

**What each costs when nothing fails.** Replay: 512 bytes a row, which is half as much again as the toy's
two layers of keys and values, and no modelled time. A standby: a second machine for each stage, and 100 to 140
Mbit/s inside the city. Its effect on speed is in [benchmarks](../docs/benchmarks.md), and real processes' gaps in `docs/promises.md` at `9fe4d89`.

**What went wrong on the way.**
- After a failover every stage sent its whole cache to its standby at once. The link overflowed, was dropped,
  and the mirroring began again, 24 times in one run. Gaps were 2.7 and 3.3 s. With back-pressure, and a 2 s
  hold after a new generation, the same drills gave 1.9 and 2.0 s.
- A standby lags by about a trip. A resumed stream therefore starts one page before the head's own hit.

**The last stream was sometimes twice as late.** Two of 36 drills took 24 and 32 s instead of 11, with output strangely level.
We first blamed a stale bucket in the cost meter, but 300 closed-loop runs of the meter and the pace, with cold first steps, all
took 11.1 s. The clue was that a lost *head* always took 10 s. Holding a cluster to four cores and printing each stage's cost showed why:

| killing Perth, four cores of a busy machine, one run each | the head's cost of a row | its busy share at first | the last prompt leaves |
|---|---|---|---|
| before | 93 to 121 µs | 0.2 to 0.4 | 24 s |
| with the cost capped by the time that rows lately took (`ring/load_meter.py`) | 41 to 52 µs | 0.3 to 0.5 | 11.5 s |

Replay was to blame. While another stage is refilled the head only recalls prompt rows, so its meter saw nothing but streams' newest tokens,
a window each, which on a slow processor cost three times a prompt row. It then paced the whole ring by that.

**Left undone.** An unchanged standby is sent pages that it already has. A second failure before the new
standby has caught up falls back to replay. Draining a stage with no standby stalls its streams like a crash would, less the detection.

**A stage that has left its city.** Standbys came only from a stage's own city. After Perth was cut off for 15 s its stage moved to Melbourne, found no
spare there, and later faults left gaps of 12 to 14 s. Any city's spare would let a healthy ring drift whenever its own was briefly away, and moving the stage back
costs a failover; neither was built. It now takes one from a city that its ring does not visit, and the same faults gave 1.1 to 2.5 s.

**Idle pages.** With [hindsight](residual-correction.md), a head whose prefix cache is full holds 1.7 GB. Keeping 0.36 of the capacity idle rather than 0.45 would make that
about 1.4. But a standby holds live streams' pages as idle ones, and 300 streams need about 0.28. The 1.4 and the 0.28 are sums, not measurements; we kept the slack.
