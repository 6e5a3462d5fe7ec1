# Where the first stream's three seconds go

**The problem.** The first stream must be back within 3 s of a stage's loss, and with a standby no gap may pass 2.5 s.
Separate machines missed the first now and then, and everything missed when the planner or etcd's leader went too.
The link emulator has no slow start, so we took timelines with the kernel's own TCP
(`python -m experiments.packet_failover`, at commit 9fe4d89: 300 streams of `steady`, 1,500-byte packets, BBR, buffers not tuned).

| Perth's stage is frozen; seconds from then | before | after |
|---|---|---|
| The next stage suspects it | 0.91 | 0.86 |
| The spare has the plan | 1.16 | 1.12 |
| The first batch has crossed the link to the spare | 1.79 | 1.40 |
| The head has learned that the spare holds nothing | 1.89 | 1.59 |
| The first prompt has reached the spare | 2.31 | 1.73 |
| It has crossed the link from the spare | 2.81 | 2.14 |
| A client has a token | **3.20** | 2.18 |

The last five rows came from temporary log lines. We had blamed the handshakes, but they take 0.2 s. **Slow start took
over a second, because the two new links went through it one after the other.**

## What we changed

- **A new ring link is padded through slow start** (`link/warmup.py`): 756 KB in six round trips, less any real frames.
  The first version doubled the padding at every beat. That outran the window, and held a real frame up for 0.23 s.
  Now the echo of a ping calls for the next dose.
- **A stage keeps such a link to two spares in the next city**, as it already did to a standby. It knows them from its
  last look at the members, so a spare that joined in the last 80 s may be missed, which costs about 0.4 s.
  Naming an heir in the plan would be exact, but every spare that came or went would rewrite every plan.
- **Any gateway commits a repair at its next tick.** It used to give the elected planner a second, though two commits do no harm.
- **etcd elects in 0.5 to 1 s**, not 1 to 2, so the election overlaps the detection. The price is a needless
  election on a swamped machine: we saw a leader step down once, as 136 workers started.
- **Suspicions and plans are sent to etcd again after 0.2 s**, not 0.7, and with no long pause at the end.

| first stream, s (load) | before | all but the links to spares | all |
|---|---|---|---|
| Perth's stage | **3.20** (22) | 2.56 (34) | 2.18 (31) |
| Melbourne's | 2.44 (31) | 2.72 (42) | 2.12 (21) |
| Perth's, and the planner | **3.85** (13) | **3.06** (37) | 2.60 (38) |
| Perth's, and etcd's leader | **8.85** (27) | 2.92 (32) | 2.78 (40) |
| **longest gap with standbys** | | | |
| Perth's stage | **3.02** (35) | 2.29 (35) | |
| and the planner | | **3.16** (42) | 2.05 (19) |
| and etcd's leader | | 2.42 (31) | |

Each is one run, on 32 busy cores, and the head's scheduling changed between the columns too. Links to spares do nothing for a ring with
standbys, so 3.16 and 2.05 differ by load and chance. We did not keep etcd's logs of the 8.85 s, and cannot say why it took so long.
Through the emulator, at loads of 16 to 28 and without the links to spares, `planner:1` went from 2.74 to 1.83 s and `etcd-leader:2` from 2.35 to 1.74 s.
With standbys their longest gaps were 2.12 and 2.19 s.

## What is left

- The head first hopes that the replacement holds the pages, and learns otherwise a trip later: 0.3 s. The gateway knows better, and could say so.
- The spare's own link onwards still starts cold: 0.35 s. To warm it, a spare would have to dial every ring.
- Sending the shortest stream ahead by itself should bring the first one back sooner, but only by holding up the other 299. Not built.
