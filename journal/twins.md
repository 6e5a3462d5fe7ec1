# Twin rings, and hedging

**The problem.** With `--standby`, four more machines sat idle, holding [copies of the KV caches](kv-recovery.md). They
turned an 11 s stall into 2 s, and only if a stage died outright. A failover had to detect the death, agree on it in
etcd, assign the standby and reconnect. A false alarm was expensive, so detection had to be slow.

**The choice.** The second machines form a ring of their own, and serve. Each stage mirrors its committed pages to its
twin. A request's output depends only on the request, so a gateway may place a stalled stream on the twin *as well*, and
keep whichever ring answers first. That is request *hedging*, and it needs no diagnosis and no etcd. A *gap* is the time
that a client waits between two tokens. Eight machines give 1.3 times the median of four, and a lost stage leaves a
longest gap of 0.7 to 1.1 s among 300 streams. That met the bound of 1.0 s in 24 drills of 30. The goal of 0.5 s is out
of this design's reach.

![Every stream's gaps when Perth's stage is paused](../docs/plots/failover-gaps.png)

## The rival: every batch to both twins

We built it on the production stages, in the simulator (`experiments/twins/rival.py`). Each stage sends its output to
both twins of the next, which takes the first copy. Virtual time, `steady` held at 300 streams,
`python -m experiments.twins --virtual none no-etcd-pause:2 no-etcd-pause:0`:

| | machines | median tokens a second | gap when Perth's stage pauses | when the first stage does |
|---|---|---|---|---|
| one ring (`--no-standby`) | 4, and a spare | 12.3 | 11.7 s | not run |
| every batch to both (`--rival`) | 7 | 12.2 | **0.31 s**, which is no gap at all | stalled until etcd came back |
| **twins that hedge** | 8 | **14.0** | 0.76 s | 0.84 s, in an earlier version |

The rival is perfect for three stages of four, and limping ones cost it nothing either. But it cannot cover the first
stage: that one's drafts depend on when verdicts reach it, so its twin would send other windows. It would need hedging
as well. It also sends up to four times the bytes between cities, and gains no speed. Half a second once in a rare while
is a smaller price than a seventh of the speed all day, so hedging is kept.

## Where a gap's time goes

A stream is hedged when its ring has been quiet for half of "a long step at every stage" (0.1 s for the toy), and its
own token is that much later than a trip. The twin must then run the rows that were not yet mirrored, and they must go
round once. That is two trips of 0.22 s and two short waits. Only running every stream twice could beat two trips.

| virtual time, longest gap of 300, for stages 1 to 3 paused | s | streams that lost a trip to a missing page |
|---|---|---|
| A resumed stream starts one page before the first stage's last, as standbys did | 0.93 to 1.01 | 5 to 8 |
| two pages before, and resumed streams go ahead of prompts | 0.76 to 0.97 | 3 |
| The first stage holds each page back from its twin for two trips | 0.89 to 0.97 | 0 |
| for one trip, with the last stage sealing pages even when it has no row to run | 0.84 to 0.87 | 0 |
| and resumed streams go ahead of prompts | 0.71 to 0.81 | 0 |
| and the hedge starts 0.1 s sooner (whole drills, of stages 0, 2 and 3) | 0.64 to 0.75 | not counted apart |

The longest gap was always a stream whose page the first stage's twin had, and a later stage's twin did not. No margin
cured that. What did was to make the first stage's twin the *last* to get each page. Our first trial of it seemed to
fail, because the twin noticed that the page was missing, and asked for it.

**Hedging does not feed on itself.** A busy ring goes on answering, so nothing leaves it. Only an answer from the twin
starts a hedge, so none starts while everything is down. And the wait scales with the ring's measured steps, so a model
whose steps take ten seconds is left alone.

## Mirroring, and moving

A twin is told each stream's keys every two seconds. That keeps those pages from being evicted, and lets it ask for any
that it lacks. One mechanism thus fills a new twin and mends a lost message, and the old "send everything again, but not
for two seconds" is gone.

A *move* is a hedge by choice: for draining, limping, evening out and going home. We first let the two placements run
until the new one led. It seldom does, since it starts a trip behind and goes no faster. So the new one only proves that
its ring has the pages. Then, just as the old one delivers a token, both end and the stream is placed afresh, which
costs what a rejected draft does.

Where two placements overlap, their tokens are compared. In the simulator a difference fails the seed, and a planted
double commit is caught (`tests/simulator/test_seeds.py`). Its random runs now include stutters, delay, loss, flapping
links and cut-off cities. [Its entry](seeded-simulator.md) says how many seeds were run.

## Refilling a new twin

Killing every worker in turn left a gap of 1.70 s, although each single kill stayed under a second. The next kill came
before the last one's replacement was of any use. A new twin learned its streams' keys over two seconds, was sent pages
at 64 MB/s, and was *assumed* to have them all after six seconds. Only then did streams move back, twenty a second. So
the surviving ring still held nearly all 300 when its own turn came.

Now a new twin is offered every key within 0.2 s, and pages go at up to 128 MB/s. Each stage says in its reports whether
it still owes its twin any, so nothing is assumed. Streams move back three times as fast. With that the rings were even
again before each kill, and the longest gap was 1.10 s on a busy machine.

In six of those eight kills no gap passed 0.88 s. In the other two, a handful of streams lost one more trip. Both were
kills of a middle stage, and our reading is that it died between passing on a batch and sending that batch's pages. So
the first stage now holds a page back for six batches rather than one.

The faster moves uncovered a bug. For a moment after a hedge, the stalled ring still looked sound and nearly empty, so
evening out sent streams *to* it. A hedge now marks that ring as shaky.

## Real processes, and separate machines

[The last section](#the-drills-of-07) has the present figures. Two earlier rounds taught us something.

**Three clusters do not fit on 32 cores.** Our first table was run that way, at 8 to 10 tokens a second instead of 14,
and most of its gaps were 1.0 to 1.24 s. We blamed the admission of 150 streams at once, each of which hashes and
indexes its whole text. A profile then showed 0.3 ms a stream, which is too little to matter. The processors were simply
short.

**On separate machines, going home first left a gap of 11.3 s.** The first ring to go home was refilled from another
city, which is slow. Sixty-four moves at once swamped it, it was taken for limping, the moves stopped, and after 20 s
the planner reassigned the other ring with 187 streams still on it. Now moves wait for their target's queue to empty,
and going home has no deadline. In the run below, going home is the ripple of half a second near 330 s.

![Every stream's gaps through eleven faults, on separate machines](../docs/plots/failover-machines.png)

**Figures since replaced.** At `e22fa48`, six drills with 1% loss (one-way cuts, hangs or no etcd) left gaps of 0.78 to 1.05 s on a busy machine.
With a city lost and no spares, the last stream was back in 12.7 s and the stages were home in 29. Going home cost many streams over a second (1.7 s on a busy machine).

## What still misses

On 32 cores shared by two clusters, five of 24 faults of one stage left gaps of 1.00 to 1.07 s, and killing every worker
in turn left 1.35 s. On separate machines, one drill of six left one stream at 1.05 s.

A gap is the wait before the hedge, a third of a second, plus the twin's trip while it takes on 150 more streams. With
processors to spare the whole comes to 0.6 to 0.8 s. On shared ones it is about 0.9 s, which leaves no room for a stream
that needs one more trip. So holding pages back for six batches did not end the stragglers, and we have not traced the
cause of those that remain. Three of the misses came seconds after the fault, in one stream each, which points to a slow
move rather than a slow hedge. The next thing to try is to count, for each placement, the rows that each stage of the
twin lacked.

## Left undone

- A gap of 0.5 s needs the hedge to start before the stream is late. A closed connection tells the gateway of a killed
  stage at once, and would save about 0.1 s there, but says nothing of a pause or a cut.
- One stream that stalls while its ring answers the others is not hedged. It waits for its deadline.
- Nothing keeps a pair's load within what one ring can hold.

## The rules in 0.7

[The manual](../docs/operate.md#losing-a-worker) has what a user needs. These are the finer points.

| | |
|---|---|
| `relay serve` | Makes a lone ring's spares its twin, once every stage has had one as large, and at least a third as quick, for 10 s. Three alike rings and their spares become two pairs. If either of a pair then loses a worker and has no spare, the rest of it are spares again. Once the other has been over 40% full for 10 s, they serve as a short ring instead. Neither ring then has partners. When a machine joins in the lost one's city, the short ring hands its streams over, and becomes the twin again. |
| `--rings N`, and `relay up` | Spares stay spares. Choose this if the streams of both rings would not fit in one's KV cache. |
| `--standby` | Every ring has a twin, and a broken one waits for its worker. |

```
gateway ──> ring 0:  Sydney ──> Melbourne ──> Perth ──> Brisbane
   │                    ↕           ↕           ↕          ↕      committed pages
   └──────> ring 1:  Sydney ──> Melbourne ──> Perth ──> Brisbane
```

When a ring stops answering and a stream on it is overdue, the gateway *hedges*: it places the stream on the twin as
well. Whichever ring gives the next token keeps it. Nobody has to find out what broke, and etcd is not asked. A silence may be a hiccup, so the gateway first waits
for as long as the hedges would take the twin, up to 0.5 s. It does not wait if a stage has closed its link. A full twin gets hedges only then, or after 2 s of silence.
One stream that is a trip late while its ring answers others is hedged too. Once the ring is repaired and refilled, its share of the streams moves back.

| what happens | with a twin | without |
|---|---|---|
| A stage dies, pauses or is cut off | Streams go on on the twin, after a gap of about 1 s. A spare takes the stage after about 3.5 s. | A spare takes the stage after about 1 s. |
| It can send, but hears nothing | As if it had died: it stops answering the gateways' pings. After 10 s its word against its neighbours counts for nothing. | Likewise. |
| Its computing hangs | The same gap. The worker exits after 10 s, or if that is more, three times its longest step ever or ten times what its present rows and its draft model's should take, and is replaced. | Streams wait for that too. |
| It is a [straggler](limping.md): alive, but far too slow | Its streams move after about 2 s. If it is still slow without them, it is replaced some 5 s later. | It is replaced after about 4 s, if a spare is fit for it. In a large cell, not while workers are joining or over a quarter of the rings are silent. |
| The path between two workers is slow | The ring is kept free of streams, and one end of the path is replaced if there is a spare. That is from about twice the usual trip. | One end is replaced, from about three times the usual trip. |
| A link between cities drops for a second | Streams wait for it. Nothing is replaced. | It may be taken for a dead stage, once. |
| Most of the network drops | Streams wait. Nobody is blamed until it has been back for as long as it was out, 6.5 s at most, unless a stage is no longer registered and stays unheard for 20 s while some other worker is heard. | The same. |
| A city is lost | Both rings take spares from other cities, and prefill again. With no spares they merge into one. | The ring takes a spare from another city. |
| It comes back | After 10 s each ring in turn hands its streams to the other, and its stage goes home. | After 10 s the stage goes home, by a [planned move](partners.md#planned-moves). |
| No spare can hold a lost stage | The ring waits while its twin serves. If neither does, as without a twin. | The ring [shrinks](../docs/operate.md#with-no-spare). |
| etcd is down | Hedging goes on. Nothing is repaired until it is back. | A broken ring stays broken until then. |

Those times are the toy's, as [measured below](#the-drills-of-07). For a slower model a gateway waits longer before it
hedges: one trip, plus an honest step of every stage, which is longer while prompts are waiting.

**Leave room.** One ring must be able to hold the streams of both, and until it has to, it holds the other's pages as
prefix cache.
Past its capacity, some wait their turn, ahead of new requests. Twins share streams by the speeds that they have measured over the last 10 s.
If each has a slow machine and one is over 40% full, they exchange machines, so that one ring has the quick ones. That needs a gain of 30% that has lasted for 20 s. It costs every stream one gap, about as a lost stage does, once a minute at most.

**Watch** `relay:hedges_total`, `relay:moves_total` and `relay:spare_ratio`, and the gateway's log line "rings with a
straggler". A brief alarm is harmless. `relay:disagreements_total` counts the times that two rings gave
different tokens for one stream. It should be zero for ever. If not, a machine is computing wrongly, and may have sent
its twin bad pages: stop the workers of both rings, delete their `kv-cache` folders, and start them again.

## The drills of 0.4

A *gap* is the time between two tokens at an HTTP client. Each figure is the longest gap in any stream, with 300 streams
of `steady` held in flight. Every request of every run below was complete, and equal to the unsplit reference.

The latest are the audit's (`python tools/audit/audit.py twins twins-300 --seed 91`, and 92, on eight cores): 0.81 to 1.04 s when a stage is killed, paused or
cut off, but 2.7 s once, soon after the other twin had lost a stage. A drain cost 0.63 s. With fewer streams, no fault of one stage cost over 0.69 s, with etcd or without. The rest of this section is from
before [hedges were made sooner](bugs/t3-hedges-in-waves.md).

![Every stream's gaps through eleven faults, on separate machines](../docs/plots/failover-machines.png)

*One machine* is `experiments/twins/table.sh` at `e22fa48`, each drill once, on 32 AVX2 cores that had no other work.
Two clusters ran side by side and took about 20 of them, so the streams ran at 10 to 11 tokens a second. *Separate
machines* are 11 virtual ones of 2 to 6 cores, with `harbourline`'s delays, 0.1% loss and 1,500-byte packets. They ran
`relay serve --standby` and `relay join` under `python -m experiments.twins.hold`, at 12 to 14 tokens a second, once at
`5ca9c95` (the plot) and once at `e22fa48`. Misses are in bold.

| fault | bound, s | one machine | separate machines |
|---|---|---|---|
| Stage 0, 1, 2 or 3 is killed | 1.0 | 0.90, 0.85, **1.06**, **just over 1.00** | 0.79; **1.05** for one stream, and the rest under 1.0 |
| paused | 1.0 | 0.92, 0.91, 0.99, 0.86 | 0.70 |
| hung | 1.0 | 0.95, 0.86, 0.92, 0.94 | |
| cut off | 1.0 | 0.91, 0.95, 0.92, **1.03** | 0.67 |
| cut off outwards | 1.0 | 0.92, **1.07**, 0.94, **1.07** | 0.83 |
| cut off inwards | 1.0 | 0.87, 0.96, 0.90, 0.80 | 0.80 |
| With 1% loss on all links: killed, paused, hung | 1.2 | 1.00, 0.83, 1.10 | |
| With etcd down: eight drills, of every kind and stage | 1.2 | 0.88 to 1.17 in seven, and **1.43**, on a busy machine (a load of 111) | |
| Every worker restarted in turn: by SIGTERM, by SIGKILL | 1.0 | **1.08** for one stream, **1.35** | |
| Each link between cities cut for 1 s in 4; nothing was replaced | 2.5 | 1.55, 1.81, 1.68, 1.82 | 1.77 |
| All links out for 1, 2, 3, 5, 8 s; nothing was replaced | 1.5 more | 1.63, 2.54, 3.55, 5.58, 9.11 | 3.49; 8.99, 8.70 |
| Melbourne, Perth or Brisbane lost: the first stream is back after | 3 | 2.2, 1.8, 1.9 | 1.7, 1.6 |
| the last | 15 | 10.6, 8.1, 9.3 | 8.1, 9.1 |
| its stages are home, after its return | 60 | 21, 24, 28 | 26, 25 |

In the five misses of a single stage, at most eight streams passed a second. [The
journal](#what-still-misses) says what bounds them. The drills with etcd down were since run on a quiet machine, below.

**Stragglers.** From 5 to 10 s after the fault, streams should run at 0.7 of a healthy single ring's speed. On that one
machine such a ring gave a median of 9.5 and 8.2 tokens a second in two like spans. The ratios are to the higher.

| a stage is | median of all streams, tokens a second | ratio | replaced |
|---|---|---|---|
| paused for 75 ms in 100 (stages 0, 2) | 8.4, 6.8 | 0.88, **0.72, with a quarter of the streams under 0.4** | yes |
| paused for 0.3 s in 0.4 (1, 3), or 1.5 s in 2 (2) | 8.0, 8.0, 6.8 | 0.84, 0.84, 0.72 | yes |
| delayed by 300 ms (each) | 7.4, 7.6, 7.6, 8.6 | 0.78 to 0.91 | yes |
| losing 20% of its packets (each) | 9.4, 11.2, 9.8, 9.0 | 0.95 to 1.18 | no: parity hides the loss |

**Later runs.** The first four rows are of `5e75ea7`, with two clusters side by side on 32 quiet cores, as above. The others are of
`8dd2a4e`, on one machine of 8 cores with `--threads 1`. That saturates it: even with no fault one stream had a gap of 1.23 s there, and
only 10 of the first row's drills were within their bound. Every request was complete and exact.

| fault | bound, s | longest gap, s |
|---|---|---|
| A stage is killed, paused, hung, or cut off in either or both directions | 1.0 | 16 of 24 took 0.85 to 0.99, and **eight 1.03 to 1.31** |
| The same with etcd down | 1.2 | 11 of 12 took 0.87 to 1.05, and **one 1.24** |
| Every worker restarted in turn by SIGTERM | 1.0 | 0.94 |
| by SIGKILL | 1.0 | **1.10** |
| With 1% loss: killed, paused, hung | 1.2 | 0.86, 0.68, 0.81 |
| Each link cut for 1 s in 4 | 2.5 | 1.46, 1.48, 1.86, 1.46 |
| All links out for 1, 2, 3, 5, 8 s | 1.5 more | 1.97, 2.53, 3.93, 6.22, 8.99 |
| A city lost: the first stream; the last; home | 3; 15; 60 | 1.7 to 1.9; 7.8 to 9.5; 17 to 26 |
| The nine stages above that pause or are delayed | | All were replaced. Streams ran at 8.1 to 10.3 tokens a second, where one sound ring gave 7.2 to 9.2 on a like machine |

**Lossy links, and no spares.** These are of `6640881`, each drill once, on 32 quiet cores with `--threads 2`. The lossy drills ran as two
clusters side by side, one for stages 0 and 1 and one for 2 and 3. All 3,463 requests were complete and exact.

| fault | bound, s | longest gap, s |
|---|---|---|
| With `--profile lossy`, stage 1 or 3 is killed; hung; cut off outwards | 1.2 | 1.00, 0.93; 1.02, 0.89; 0.97, 1.02 |
| stage 0 or 2 is paused; cut off; cut off inwards | 1.2 | 0.88, 0.79; 0.98, 0.94; 1.01, 1.02 |
| Perth is lost, with `--spares 0` | 15 | 11.3 |
| the first stream is back after; the stages are home after | 3; 60 | 1.7; 30 |

The script holds these lossy drills to the 1.0 s of clean links, so it printed `MISS` for four, in which one to seven streams passed a second.
Outside the drills, one lossy cluster had a gap of 1.13 s. With no spares, some streams stalled for over a second as late as 59 s in, probably on going home.

**Eight machines against four** (`relay bench --speculation adaptive --threads 2`, with and without `--standby`, side by
side) gave medians of 15.69, 15.83 and 15.90 tokens a second against 11.93, 12.08 and 12.18. That is 1.31 times, for a
bound of 1.15. Held at 300 (`--streams 750 --concurrency 300`, once) it was 12.73 against 9.87, or 1.29 times.

**An hour at full load** on the separate machines replaced nothing. It served 38,575 requests and 19.2 million tokens,
and its longest gap was 0.95 s. It ran `b376e53` with the change of `15d3f9b`, which predates the present drafter.

**In the simulator,** seeds 0 to 9,999 (`python -m tools simulate --seeds 0:10000`) gave no wrong token. The first 3,000 ran on commits
from `33a83b6` to `1db8e45`, and the rest on the serving code of `e9e6d20`. Seed 2286 failed and [is mended](overload-on-machines.md#a-seed-that-proved-nothing-and-then-something).
Eight others failed then, and [are mended](bugs/h15-eight-seeds.md). The whole range has not been run since.

**Without `--standby`** recovery is about as fast as at `9fe4d89` (`python -m tools chaos --drill D`, alternating on one machine of
8 cores, at `096eb6c`). A third `pause:2` did not start, since a port was taken.

| seconds until the first stream and the last are back | `9fe4d89` | now |
|---|---|---|
| `pause:2` | 1.6; 11.4, 14.6 and 10.1 | **1.7**; 10.8 and 10.8 |
| `kill:0` | 1.3; 9.7 | 1.3; 9.6 |
| `etcd-leader:1`, whose bound for the first is 3 | | 1.9; 11.1. With `--standby`, a longest gap of 0.98 |

After `deafen:0` and `deafen:2` the first stream was back in 1.3 and 2.0 s, and after killing those stages in 1.2 and 2.0
(`python -m experiments.twins --no-standby`).

## The drills of 0.7

A *gap* is the time between two tokens at an HTTP client, and each figure is the longest in any stream. These are the toy model on `harbourline`, as real processes
with one thread each. Every output was equal to the unsplit reference. [The section before](#the-drills-of-04) has the drills of other faults, and of separate machines.

| | bound | three runs |
|---|---|---|
| A stage killed, paused or cut off under 300 streams, with a spare | 2.5 s | 1.9 to 2.3 s |
| with a twin | 1.0 s | 0.89 to **1.05** s |
| with a spare, at four times the capacity of `busy` | 3.5 s | 2.3 to 3.4 s, and once **3.7** |
| All eight workers restarted by SIGTERM within a minute, with spares | 1.5 s | 1.39, **1.55** and **1.60** s |
| its share of the throughput before | 0.9 | **0.63 to 0.67** |
| `steady`'s median tokens a second with no spares; with spares; with those as a twin | | 8.2 to 8.4; 8.0 to 8.6; 12.0 to 12.1 |

On [eight machines in four cities](eight-machines.md#sixteen-zen-4s), a stage was killed under 300 chats with SmolLM2-360M, padded to the 1.7B's cost. No request failed, the 16 tokens across the kill were exact in every stream, and the longest gap was **1.8 s**. The twin's other three served again after 19 s.

The first command gives all but the flood, as four clusters side by side on 32 cores of an AMD EPYC. The flood ran on six cores of a busy machine.

```sh
experiments/twins/partners.sh
python -m experiments.twins kill:2 pause:0 cut:1 --no-standby --threads 1 --profile busy --flood 50 --max-tokens 128 --max-queue-s 10 --limit-s 3.5
```
