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

[Losing machines](../docs/failover.md#measurements) has the present figures. Two earlier rounds taught us something.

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
