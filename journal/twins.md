# Twin rings, and racing

**The problem.** With `--standby`, four more machines sat idle, holding [copies of the KV caches](kv-recovery.md). They turned an 11 s stall into 2 s, and only if a stage died outright.
A failover had to detect the death, agree on it in etcd, assign the standby and reconnect. A false alarm was expensive, so detection had to be slow.

**The choice.** The second machines form a ring of their own, and serve. Each stage mirrors its committed pages to its twin. A request's output
depends only on the request, so a gateway may place a stalled stream on the twin *as well*, and keep whichever ring answers first.
That is request hedging, which this entry also calls a *race*. A *gap* is the time that a client waits between two tokens, and a stage *limps* if it is alive but slow.
That needs no diagnosis and no etcd. Eight machines now give 1.28 times the median of four, and a lost stage leaves a gap of about 0.7 s in
virtual time. **On real processes it was 0.9 to 1.24 s, so the target of 1.0 s was mostly missed**, and the goal of 0.5 s is out of this design's reach.

![Every stream's gaps when Perth's stage is paused](../docs/plots/failover-gaps.png)

## The rival: every batch to both twins

We built it on the production stages, in the simulator (`experiments/twins/rival.py`). Each stage sends its output to both twins of the
next, which takes the first copy. Virtual time, `steady` held at 300 streams, `python -m experiments.twins --virtual none no-etcd-pause:2 no-etcd-pause:0`:

| | machines | median tokens a second | gap when Perth's stage pauses | when the first stage does |
|---|---|---|---|---|
| one ring (`--no-standby`) | 4, and a spare | 12.3 | 11.7 s | not run |
| every batch to both (`--rival`) | 7 | 12.2 | **0.31 s**, which is no gap at all | stalled until etcd came back |
| **twins that race** | 8 | **14.0** | 0.76 s | 0.84 s, in an earlier version |

The rival is perfect for three stages of four, and limping ones cost it nothing either. But it cannot cover the first stage: that one's drafts depend on
when verdicts reach it, so its twin would send other windows. It would need racing as well. It also sends up to four times the bytes between cities, and
gains no speed. Half a second once in a rare while is a smaller price than a seventh of the speed all day, so racing is kept.

## Where a gap's time goes

A stream is raced when its ring has been quiet for half of "a long step at every stage" (0.1 s for the toy), and its own token is that much
later than a trip. The twin must then run the rows that were not yet mirrored, and they must go round once. That is two trips of 0.22 s and
two short waits. Only running every stream twice could beat two trips.

| virtual time, longest gap of 300, for stages 1 to 3 paused | s | streams that lost a trip to a missing page |
|---|---|---|
| A resumed stream starts one page before the first stage's last, as standbys did | 0.93 to 1.01 | 5 to 8 |
| two pages before, and resumed streams go ahead of prompts | 0.76 to 0.97 | 3 |
| The first stage holds each page back from its twin for two trips | 0.89 to 0.97 | 0 |
| for one trip, with the last stage sealing pages even when it has no row to run | 0.84 to 0.87 | 0 |
| and resumed streams go ahead of prompts | 0.71 to 0.81 | 0 |
| and the race starts 0.1 s sooner (whole drills, of stages 0, 2 and 3) | 0.64 to 0.75 | not counted apart |

The longest gap was always a stream whose page the first stage's twin had, and a later stage's twin did not. No margin cured that. What did was to make the first
stage's twin the *last* to get each page. Our first trial of it seemed to fail, because the twin noticed that the page was missing, and asked for it.

**Racing does not feed on itself.** A busy ring goes on answering, so nothing leaves it. Only an answer from the twin starts a race, so none starts
while everything is down. And the wait scales with the ring's measured steps, so a model whose steps take ten seconds is left alone.

## Mirroring, and moving

A twin is told each stream's keys every two seconds. That keeps those pages from being evicted, and lets it ask for any that it lacks. One mechanism
thus fills a new twin and mends a lost message, and the old "send everything again, but not for two seconds" is gone.

A *move* is a race by choice: for draining, limping, evening out and going home. We first let the two placements run until the new one led. It seldom does, since
it starts a trip behind and goes no faster. So the new one only proves that its ring has the pages. Then, just as the old one delivers a token, both end and the
stream is placed afresh, which costs what a rejected draft does.

Where two placements overlap, their tokens are compared. In the simulator a difference fails the seed, and a planted double commit is caught (`tests/simulator/test_seeds.py`).
Its random runs now include stutters, delay, loss, flapping links and cut-off cities. `relay simulate --seeds 0:1250` was clean; we did not run all 10,000.

## Real processes

`python -m experiments.twins DRILL --threads 1`, with `steady` held at 300 streams, one run of each. Faults of cities and of all links were on real packets. The machine had 32
cores and nothing else to do, but **ran three such clusters at once**, at a load of 22 to 27. They were short of processor: 8 to 10 tokens a second, against 14 in virtual time.
All 7,978 requests were complete and exact. These runs came before the last row of the table above.

Six were repeated after it, at `76b8b3c` (`--threads 2`, one cluster, beside lighter work that took the load to 33). **All were under a second:** killed (0, 2) 0.83 and 0.70 s;
paused (1, 3) 0.77 and 0.86; cut off (0, 2) 0.87 and 0.85. All 1,700 requests were complete and exact. The rest were not repeated.

| fault (stages) | longest gap, s | target | |
|---|---|---|---|
| killed (0, 2); paused (0, 1); hung (0, 2) | 1.03, 1.05; 1.12, 1.01; 0.95, 1.09 | 1.0 | **missed** |
| cut off (1, 3); only outwards (0); only inwards (3) | 1.18, 1.15; 1.24; 1.15 | 1.0 | **missed** |
| with 1% loss: killed (0), hung (1), paused (2) | 1.21, 0.98, 1.18 | 1.2 | one **missed** |
| with etcd down: killed (1), paused (3) | 0.91, 1.00 | 1.2 | |
| every worker restarted in turn, by SIGTERM | 0.71 | 1.0 | |
| by SIGKILL, each 8 s after the cluster was whole again | 1.70 | 1.0 | **missed**, probably as the twin was not yet refilled |
| a link between cities cut for 1 s in 4 (two links) | 1.62, 1.63 | 2.5 | nothing replaced |
| all links out for 1, 3 and 8 s | 1.60, 3.60, 9.84 | 1.5 more | nothing replaced; 8 s **missed**, since after 5 s links must be dialled again |
| Perth lost; Brisbane lost | first stream 1.9, last 8.7; 1.8, 7.9 | 3 and 15 | home 23 and 24 s after its return |
| no `--standby`: paused (2) | first stream 1.9, last 11.4 | as before | it was 1.4 to 2.2, and 12 to 18 |

| limping stage | median tokens a second, 5 to 10 s in | over a healthy single ring's 6.2 | longest gap, s | |
|---|---|---|---|---|
| paused for 300 ms in 400 (2) | 5.2 | 0.84 | 1.62 | replaced |
| paused for 75 ms in 100 (0) | 8.4 | 1.35 | 1.40 | replaced |
| delayed by 300 ms (1) | 5.8 | 0.94 | 0.87 | replaced |
| losing 20% of its packets (3) | 9.2 | 1.48 | 0.44 | kept: parity hides the loss |

Those medians are of all streams, of which the limping ring had half; the lower quartiles were 4.6, 7.4, 5.0 and 8.0. The machine's load differed between runs, so the ratios are rough.

**With no fault** (`relay bench --speculation adaptive --threads 2`, with and without `--standby`, side by side on those 32 cores, three times), the median was
14.43, 14.97 and 15.09 tokens a second against 11.33, 11.65 and 11.69: 1.27 to 1.29 times. Held at 300 streams in virtual time, where prompts never let up, it is only 1.14.

**The hour at full load was not run.** 35 minutes in virtual time, on a tiny model at the toy's cost (`python -m experiments.twins.soak`), served 6,824
requests with nothing replaced or raced, and no gap above 0.42 s. On real processes no cluster ran for longer than five minutes.

## On separate machines

Twelve virtual machines (eight stages and four spares) with `harbourline`'s delays ran `relay serve --standby` and `relay join`, once, for five minutes. A client that shares no code with
Relay sent `steady` at a fixed rate, which held 280 to 460 streams, and judged the record: 2,685 requests complete and exact, and 15 refused.

| paused | first stage cut off | killed | delayed 300 ms | losing 20% | flapping link | all links out 3 s | Perth lost | Perth back |
|---|---|---|---|---|---|---|---|---|
| 0.89 s | **1.04** | 0.96 | 1.14 | 0.55 | 1.78 | 3.58 | first 1.6, last 12.2 | home in 33 s, **with a gap of 11.3** |

That last gap was our fault. The first ring to go home was refilled from another city, which is slow. Sixty-four moves at once swamped it, it was taken for limping, the moves stopped,
and after 20 s the planner reseated the other ring with 187 streams still on it. Now moves wait for their target's backlog, a refilling ring is [not judged](blame.md) by its
stages' costs, and going home has no deadline. The runs on real processes above have those fixes. The machines did not get a second run.

## Left undone

- Admitting a resumed stream hashes and indexes its whole text, on the twin's busiest thread, 150 times in one trip. We suspect that this is most of the difference between real and virtual time, but did not profile it.
- One stream that stalls while its ring answers the others is not raced. It waits for its deadline.
- Nothing keeps a pair's load within what one ring can hold.
