# Where the real milliseconds went

**The problem.** The same scheduler ran `steady` at 15.3 tokens a second in virtual time, and at 12.9 with real processes
on a quiet machine of 32 AVX2 cores. ([The terms](README.md#the-setup-behind-the-figures).) We wanted every millisecond
of that gap named, and then removed.

**The choice.** The worker's own work now overlaps the modelled step, and there is less of it. A step's clock starts
when its inputs were ready, its output waits on a timer outside the computing thread, the KV cache's memory is touched
before it is needed, and each thread takes whole rows of a small model. The scheduler's policy has hardly changed: we
tried eleven more ideas for it, and none gained more than 1.3%.

## The account, before

We timed the main calls of every worker (now `python -m experiments.timeline`) on that quiet machine, with generated
`steady`. These are mean milliseconds a step, at about 217 rows a step.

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

**Memory is touched ahead** (`backend/prefault.py`). The first write to a huge page took 4.4 to 6.6 ms in a virtual
machine. Each stage of a fresh ring fills about ten a second, and during each the step's other threads idled. A background
thread now stays 8 to 16 MB ahead. We had not suspected this at all, and real models gain from it too.

**Threads take rows, when the model is small.** A layer was ten jobs for the thread pool, and between them one thread did
the norms and wrote the keys, which miss the cache at every store. Eight threads were only twice as fast as one. If a
layer's weights fit in a core's cache, each thread now takes a slice of rows through the whole layer, and the threads meet
once a layer. No bit changes, since no row's arithmetic depends on its batch. The drafter does
likewise, and the first stage gets eight threads where the others get five.

| two layers of the toy on eight threads, median ms; a busy machine | by matrix | by rows |
|---|---|---|
| 95 streams of two rows, with 800 slots each | 2.73 | 2.34 |
| 50 such streams, and 200 rows of a prompt | 2.73 | 1.79 |

What is left of the first case is memory: it reads 78 MB of KV cache. For SmolLM2, whose layers are several megabytes,
slices won the first case and lost the second, so it keeps the old way. Our rewrite also allocated its scratch memory for
each layer, which made a real model's prompts 2.5 times slower until that was found and mended.

## The account, after

On a busy machine the first stage's cycle is now 16.9 ms, against a modelled 16.4.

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
The code of the first three is in the commit "Try spreading prompts over steps, and pricing each step by its length".

**Why it is so flat.** A token takes 3.4 rows, and a row costs the other streams 0.14 of a token. So about half of any time
that a stream saves goes back to the ring, in the rows that its extra tokens need. Saving one step gains about 0.13 of a
token, which is the price of one row, and every scheme that spends a row to save a step comes out even.

**Dropping dead rows at the middle stages** cannot work on this ring. The last stage learns that a row is dead some 175 ms
after its wrong ancestor left, and its word takes 60 ms more to reach Perth. The row itself passes Perth 96 ms after it
leaves, so it would have to be nine levels below that ancestor, and the budget seldom sends those.
