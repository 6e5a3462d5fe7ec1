# Where the real milliseconds went

**The problem.** The same scheduler ran `steady` at 15.3 tokens a second in virtual time, and at about 14 with real processes
on a quiet machine of 32 AVX2 cores. ([The terms](README.md#the-setup-behind-the-figures).) We wanted every millisecond
of that gap named, and then removed.

**The choice.** The worker's own work now overlaps the modelled step, and there is less of it. A step's clock starts
when its inputs were ready, its output waits on a timer outside the computing thread, the KV cache's memory is touched
before it is needed, and each thread takes whole rows of a small model. The scheduler's policy has hardly changed: we
tried eleven more ideas for it, and none gained more than 1.3%. With [a better drafter](sparse-drafter.md), `steady` went from
13.95 to 15.24 tokens a second, or [from 2.75 to 2.96 times off](../docs/performance.md). That is still short of 3.

## The account, before

We timed the main calls of every worker (now `python -m experiments.timeline`) on that quiet machine, with generated
`steady`. These are mean milliseconds a step, at about 217 rows a step. The timing has its own cost: this run made 12.9
tokens a second.

| the first stage's computing thread | |
|---|---|
| deciding the step: draft trees, and a window for each of 75 streams | 2.8 |
| admitting the windows to the KV cache | 0.9 |
| the layers, on five threads | 5.9 |
| the drafter | 4.8 |
| verdicts, and closing the batch | 1.7 |
| garbage collection | 0.03 |
| **all of it** | **16.1** |
| the modelled cost of such a step, drafter included | 16.4 |
| the cycle that we got | 19.0 |

The modelled cost is a floor, and the real work was supposed to hide under it. On average it just fitted. But a step
lasts the *larger* of the two, so every slow step was lost time and no quick one won it back. The batch left 2.7 ms late
on average, because the thread that should have sent it was in the middle of the drafter or of a message of verdicts. The
socket thread needed another 3.2 ms a step of the same interpreter lock.

Those milliseconds are not all alike. In virtual time, **one millisecond of the first stage's cycle is worth about 3% of
the median**, because that stage is never idle and its time is what rows are paid from. One millisecond of a trip is worth
0.3%, and speculation off gains from it too. So the cycle came first.

## What we changed

**A step begins when it could have.** Its modelled time counts from the moment that the stage was free and its last input
had arrived, and not from when the thread woke or had finished reading verdicts. That is how a host overlaps its
accelerator in vLLM's asynchronous scheduling. At most half of the step's fixed cost is forgiven. Our first version
forgave a whole layer's, and a fault test caught it: a stage that was stalled for 29 ms in every 30 reported a healthy
cost, and was never replaced.

**The output waits, and not the thread.** The batch is closed as soon as the layers have run, and is held in
`worker/delay_line.py` until the modelled time is up. Meanwhile the thread drafts and reads verdicts, and neither can make
the batch late. This also removed a special case, since a modelled step and a real one now run in the same order. The
timer is a `timerfd`, because uvloop's own count whole milliseconds.

Both keep to the cost model. No step's output leaves sooner than its modelled time after its last input arrived and the
step before it ended (`tests/ring/test_time_floor.py`). Encoding and encryption still happen after that time, as they
would have to on an accelerator, and overlap the next step. With no modelled cost, neither change does anything.

**Memory is touched ahead** (`backend/cache/prefault.py`). The first write to a huge page took 4.4 to 6.6 ms in a virtual
machine. Each stage of a fresh ring fills about ten a second, and during each the step's other threads idled. A background
thread now stays 8 to 16 MB ahead. We had not suspected this at all, and real models gain from it too.

**Threads take rows, when the model is small.** A layer was ten jobs for the thread pool, and between them one thread did
the norms and wrote the keys, which miss the cache at every store. Eight threads were only twice as fast as one. If a
layer's weights fit in a core's cache, each thread now takes a slice of rows through the whole layer, and the threads meet
once a layer. No bit changes, since no row's arithmetic depends on its batch. [The drafter](sparse-drafter.md) does
likewise, and the first stage gets eight threads where the others get five.

| two layers of the toy on eight threads, median ms; a busy machine | by matrix | by rows |
|---|---|---|
| 95 streams of two rows, with 800 slots each | 2.73 | 2.34 |
| 50 such streams, and 200 rows of a prompt | 2.73 | 1.79 |

What is left of the first case is memory: it reads 78 MB of KV cache. For SmolLM2, whose layers are several megabytes,
slices won the first case and lost the second, so it keeps the old way. Our rewrite also allocated its scratch memory for
each layer, which made a real model's prompts 2.5 times slower until that was found and mended.

## The account, after

This is one timed run on the quiet machine, in mean milliseconds: `python -m experiments.timeline --workload steady.jsonl.gz`.

| a trip of 246 ms, while prompts arrive and just after | first stage | second | third | last |
|---|---|---|---|---|
| waiting for the stage | | 1.1 | 2.6 | 2.7 |
| the step's modelled time | 14.3 | 14.3 | 14.5 | 11.8 |
| real work beyond that | 0.4 | 0.1 | 0.2 | 1.7 |
| waking, encoding, parity, encrypting and sending | 2.3 | 2.6 | 2.7 | 2.0 |
| the hop's delay | 20 | 50 | 60 | 30 |
| beyond it: 0.9 for a batch's bytes at 1 Gbit/s, and the emulator's and receiver's waking | 2.1 | 2.1 | 2.2 | 1.2 |
| decrypting and decoding at the next stage | 1.0 | 1.1 | 1.2 | 0.5 |

The first stage's cycle was 18.3 ms against a modelled 16.6, and a batch now leaves its step 0.4 ms late, not 2.7.
**Read these as upper bounds.** The timed run made 13.4 tokens a second where untimed ones made 15.2, and we do not know
how much of that was the timing and how much the host. On a faster processor, though a busy one, the same command gave a
cycle of 16.9 against 16.4, and sending took 1.3 to 2.0 ms. We never ran our changes on the quiet machine without the new
drafter, so we cannot say how the 9% gain divides between them. By its hit rate, the drafter should give about 5%.

## What bounds it now

- **`steady`, 2.96.** Links cost up to 20 ms of a loaded trip in our own code and in waking threads, and the first stage's
  real work still nearly fills its cycle. The missing 1.2% is 0.005 of hit rate, or 0.4 ms of that cycle. Off became
  1% faster too.
- **A sustained 300, 2.78.** Every step then has some 95 windows with long contexts, and Python and the KV cache's
  bandwidth cost by the window. On the busy machine that cycle was 16.4 ms against a modelled 14.2. Cutting and admitting
  windows in compiled code, as the trees already are, is what we would do next.
- **`thin`, 2.19.** It did not move. Prompts alone fill the link for the first 25 s, when nothing is drafted, and after that
  the link is 75% used. Rows are already within 2% of their entropy by our estimate, and packets' headers take 5%.
  Virtual time with the real datagram protocol gave 2.30, and we have not traced the difference.

## The floor, on an overloaded machine

One run of each arm, side by side with two threads a stage, at `52c116e`, while the machine's load was mostly 75 to 205.
`saturated` ran a little earlier, with a less trained drafter. All outputs were exact. Empty cases, and `burst` and `long`, were not run here.
The median, the slowest 1% and the total, over off's:

| | `steady` | `repetitive` | `storm` | `starve` |
|---|---|---|---|---|
| `harbourline` |  |  | 6.91, 2.78, 2.63 | 3.11, 2.41, 2.32 |
| `near` | 1.86, 1.60, 1.65 | 7.41, 3.73, 3.16 | 3.06, 1.79, 1.89 | 2.09, 1.78, 1.72 |
| `far` | 2.58, 2.09, 2.26 | 25.09, 8.42, 5.66 | 7.31, 2.95, 2.93 | 3.44, 2.71, 2.62 |
| `lan` | 1.13, 1.04, 1.07 | 4.17, 2.77, 2.35 | 1.29, 1.04, 1.17 | 1.30, 1.08, 1.14 |
| `busy` | 1.89, 1.49, 1.70 | 3.07, 2.38, 2.82 | 2.49, 1.66, 1.93 | 2.05, 1.58, 1.69 |
| `saturated` | 1.04, 0.99, 1.08 | 1.06, 1.03, 1.16 | 1.05, 1.00, 1.07 | 1.07, 0.97, 1.07 |
| `thin` | 1.98, 1.53, 1.70 | 2.37, 1.87, 2.27 | 2.63, 1.68, 1.96 | 2.43, 1.84, 2.06 |
| a lone stream, 48 tokens | 5.12, 3.25, 4.79 | 12.50, 5.70, 8.59 | 8.56, 4.23, 6.73 | 4.91, 3.28, 4.72 |
| 30 streams | 3.26, 2.78, 3.03 | 29.19, 14.51, 13.02 | 10.13, 3.64, 4.38 | 3.38, 2.95, 3.04 |
| 600 streams | 1.76, 1.41, 1.64 | 3.69, 2.66, 2.93 | 2.51, 1.64, 1.87 | 1.92, 1.53, 1.71 |

The first token's p99 in seconds, off and on. Those in bold break the bound.

| | `steady` | `repetitive` | `storm` | `starve` |
|---|---|---|---|---|
| `harbourline` |  |  | 0.34, 0.44 | 0.43, 0.52 |
| `near` | 0.90, 0.94 | 0.73, 0.69 | 0.40, 0.57 | 0.44, 0.51 |
| `far` | **0.74, 1.07** | 0.53, 0.63 | 0.48, 0.54 | 0.54, 0.63 |
| `lan` | **1.90, 5.26** | 0.60, 0.74 | **0.79, 1.36** | **0.94, 1.42** |
| `busy` | 11.23, 12.03 | 9.17, 9.17 | 1.79, 1.80 | **5.75, 8.59** |
| `saturated` | 75.86, 75.03 | 68.83, 68.67 | 47.26, 47.66 | 55.94, 55.18 |
| `thin` | 16.68, 19.80 | 15.97, 18.65 | 2.29, 2.39 | 11.29, 3.27 |
| a lone stream, 48 tokens | 0.50, 0.51 | 0.28, 0.31 | 0.44, 0.44 | 0.38, 0.42 |
| 30 streams | 1.44, 1.75 | 0.49, 0.57 | 0.44, 0.45 | 0.38, 0.37 |
| 600 streams | 2.41, 1.74 | 1.12, 1.14 | 0.92, 1.04 | 1.17, 1.27 |

On `lan` even off ran at under half its usual speed, so processors were the bottleneck and not the modelled cost. The
n-gram index and the drafter then take time from prompts. That is our guess at the misses, and if it is right, a starved
first stage should give drafts up sooner. In virtual time, on the previous drafter's traces, all 40 cases hold. The
closest is `steady` on `busy`, whose p99 was 1.21 and 1.24 times off's in two runs, though prompts left at the same rate in both arms.

## What lost on real processes

| idea | result |
|---|---|
| Opening a run of packets at once, and handing their shards on together | 0.43 to 0.35 ms for a batch of 75 packets, for 30 more lines. We had blamed Python's cost for each packet, but in a worker the same code takes three times as long, so most of it is cold caches after each sleep. |
| Encrypting a batch during its modelled time | Not built. It would save about 3 ms a trip, but only under a modelled cost, and the links would have to number packets ahead of their clock. |
| Keeping the kernels' threads awake between the layers and the drafter | No change that we could see, in one pair of runs on a busy machine. |
| Skipping draft trees that have not changed since they last had nothing to offer | 1.08 to 1.01 ms a step, and `repetitive` lost 2 to 4% in virtual time. Cutting the n-gram search to a sixteenth saved no more. The cost of growing trees is spread thin. |
| Tuning garbage collection | Nothing to gain: 0.03 ms a step. |
| Handling verdicts in a second thread, while the kernels run | Not built. It would hide 1.5 ms, but verdicts end sequences and free the pages that the kernels are reading. |

## What lost in virtual time

We also looked again at the policy, with `python -m experiments.traced.sweep`, on the previous drafter's traces. The
figure is the mean speed of the middle half of the streams, over off, which is steadier than the median.

| change | `steady` | |
|---|---|---|
| none | 2.937 | |
| Spread each prompt over 150 ms, at the steadiest rate that meets every such deadline; over 250 ms | 2.956; 2.967 | The first token's p99 rises by 90; 200 ms. |
| Raise the price in a step that prompts have filled, and lower it in the others | 2.942 | |
| Both, with 150 ms | 2.974 | The first token's p99 rises by 90 ms. |
| Let a late draft's bar rise smoothly to certainty at a whole trip, as renewal theory suggests | 2.922 at best | |
| Halve what a very late draft is worth | 2.928 | |
| Ask the drafter only after rows worth 1.3 times the price; 1.8 times | 2.940; 2.926 | `storm` loses 1%. **We kept 1.3,** which is no gain here but spares the real drafter a fifth of its rows. |
| Count a fast stream's tokens for as little as half | 2.945 | With the row above, `repetitive` loses 15%. |
| No boost for slow streams | 2.944 | The slowest 1% loses 2%. |
| Raise the price by a quarter | 2.935 | |
| Send n-gram drafts a step early more often | 2.897 | |
| On `thin`, with the real datagram protocol: 0.64, 0.41 and 0.27 of the price | +1%, −11%, +2% | The link goes from 75% to 86% full, and one overflow undoes the gain. |

The best of these buys 1.3% with the first token's time, which the promise does not let us spend freely, so it went.
The code of the first three is in commit `130f7d9`.

**Why it is so flat.** A token takes 3.4 rows, and a row costs the other streams 0.14 of a token. So about half of any time
that a stream saves goes back to the ring, in the rows that its extra tokens need. Saving one step gains about 0.13 of a
token, which is the price of one row, and every scheme that spends a row to save a step comes out even.

**Dropping dead rows at the middle stages** cannot work on this ring. The last stage learns that a row is dead some 175 ms
after its wrong ancestor left, and its word takes 60 ms more to reach Perth. The row itself passes Perth 96 ms after it
leaves, so it would have to be nine levels below that ancestor, and the budget seldom sends those.
