# Rebuilding the KV cache after a stage is lost

*Partly superseded: the idle standbys described here have become [twin rings](twins.md), which serve as well. Replay is
as described. The script named here runs at commit 9fe4d89.*

**The problem.** When a stage dies, the spare that replaces it has an empty KV cache. 300 streams have about 250,000
tokens behind them, and a stage runs 25,000 rows a second. So prefilling them all again stalls the last stream for ten
seconds or more.

**The choice.** Every stage keeps its rows' outputs in its KV pages, so that only the replacement has to compute. That
saves three quarters of the work but none of the time. To save time, `--standby` copies each stage's pages to a second
machine as they are committed, which cut the longest stall from 12 s to 1.6 s.

## Three designs, all built

Each is the one before with something added, and falls back to it.

1. **Prefill again.** Every request is submitted again, and every stage runs every row.
2. **Replay.** A stage that finds a row in its prefix cache hands on the output that it saved, without running its
   layers.
3. **Standby.** A stage sends each committed page to a worker in its own city, which puts it in its own prefix cache.
   After a failover every stage has a cache hit, and only the last page or two of each stream are run again.

We compared them in [virtual time](README.md#the-setup-behind-the-figures) on `harbourline`, with speculation off
(`python -m experiments.failover`). The 300 streams had about 810 tokens each when the stage was killed. A *gap* is the
time that a client waited between two tokens. There is one deterministic run of each, and every output was exact.

| design | stage killed | shortest and longest gap | rows run again, on stages 0 to 3 |
|---|---|---|---|
| prefill again | the first | 1.55, 12.33 s | 243k on each |
| replay | the first | 1.39, 12.27 s | 243k, 1.7k, 1.8k, 1.9k |
| standby | the first | 1.16, **1.58** s | 1.6k, 1.7k, 1.8k, 1.9k |
| prefill again | the third | 1.54, 12.31 s | 243k on each |
| replay | the third | 1.69, 12.74 s | 3.7k, 3.7k, 243k, 1.9k |
| standby | the third | 1.12, **1.54** s | 1.7k, 1.7k, 1.7k, 1.9k |

Replay saves no time because prefill is already pipelined: it takes as long as its slowest stage, and the replacement
must run every row either way. Replay is even a little slower, since the first stage begins by assuming a cache hit, and
learns otherwise a trip later. We kept it because the same saved outputs let each stage [evict pages
independently](prefix-cache.md).

**What each costs when nothing fails.** Replay takes 512 bytes a row, which adds half to the toy's two layers of keys
and values, and no modelled time. A standby takes a second machine for each stage, and 100 to 140 Mbit/s inside the
city. It did not slow `steady` measurably (14.07 tokens a second against 14.15, one run each). [The runs on separate
machines](eight-rings.md#one-ring-loses-a-stage) have real processes' gaps.

## What went wrong on the way

**Mirroring flooded its own link.** After a failover, every stage sent its whole cache to its standby at once. The
link's queue overflowed, the link was dropped, and mirroring began again: 24 times in one run, with gaps of 2.7 and 3.3
s. We added back-pressure, and a pause of 2 s after each repair. The same drills then gave 1.9 and 2.0 s.

**A standby lags its stage by about a trip,** so it may lack the newest page. A resumed stream therefore started one
page before the first stage's own hit.

**The last stream was sometimes twice as late.** Two of 36 drills took 24 and 32 s instead of 11. The first stage paces
the whole ring by its measured cost for a row, so we blamed a stale entry in that meter. But 300 closed-loop runs of the
meter and the pacing, with cold first steps, all took 11.1 s. The clue was that losing the *first* stage always took 10
s. Holding a cluster to four cores, and printing each stage's cost, showed why:

| killing the third stage; four cores of a busy machine, one run each | the first stage's estimate of a row | its busy share at first | the last prompt leaves after |
|---|---|---|---|
| before | 93 to 121 µs | 0.2 to 0.4 | 24 s |
| with the estimate capped by the time that rows have lately taken (`ring/meters/load_meter.py`) | 41 to 52 µs | 0.3 to 0.5 | 11.5 s |

Replay was to blame. While another stage is being refilled, the first stage only replays prompt rows, so its meter saw
nothing but decode rows, one for each sequence. On a slow processor those cost three times as much as a prompt's rows,
and the first stage paced the refill by that figure.

**A stage that had left its city got no standby.** Standbys came only from a stage's own city. After Perth was cut off
for 15 s, its stage moved to Melbourne and found no spare there, so later faults left gaps of 12 to 14 s. We let it take
a spare from a city that its ring does not visit, and the same faults gave 1.1 to 2.5 s. We did not build the two
alternatives. Taking a spare from any city would let a healthy ring drift whenever its own spare was briefly away, and
moving the stage back costs a failover.

## What was left

- A standby that had not changed was sent pages that it already had. A second failure before a new standby had caught up
  fell back to replay. And stopping a stage on purpose, with no standby, stalled its streams as a crash would, less the
  time to detect it.
- A first stage with a full prefix cache held 1.7 GB. Letting unused pages fill 0.36 of the pool, and not 0.45, would
  have made that about 1.4 GB. But a standby holds live streams' pages as unused ones, and 300 streams need about 0.28.
  The 1.4 and the 0.28 are calculated and not measured, so we kept the slack.
