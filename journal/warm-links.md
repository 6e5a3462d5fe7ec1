# Opening links before a failover needs them

*This was measured when links were plain TCP, at commit 9fe4d89, where its script runs. Links now carry
[datagrams](lossy-links.md), and standbys have become [twin rings](twins.md).*

**The problem.** We promise that the first stream is back within 3 s of a stage's loss, and at the time promised that
with a standby no stream would wait more than 2.5 s. On separate machines we missed the first target now and then. We
missed both whenever the planner (which chooses the replacement) or etcd's leader was lost too. One machine never showed
this, because our link emulator has no TCP slow start.

**The choice.** Each stage keeps links open to the spares that might replace its successor, and pads a new link through
slow start before real traffic needs it. With shorter waits in the control plane, that took the first stream from 3.20 s
to 2.18 s.

## Where the time went

We took timelines with the kernel's own TCP (`python -m experiments.packet_failover`: 300 streams of
[`steady`](README.md#the-setup-behind-the-figures), 1,500-byte packets, BBR, buffers not tuned). The last five rows came
from temporary log lines.

| seconds after Perth's stage is frozen | before | after |
|---|---|---|
| The next stage suspects it | 0.91 | 0.86 |
| The spare has the new plan | 1.16 | 1.12 |
| The first batch has crossed the link to the spare | 1.79 | 1.40 |
| The first stage has learned that the spare's KV cache is empty | 1.89 | 1.59 |
| The first prompt has reached the spare | 2.31 | 1.73 |
| It has crossed the link from the spare | 2.81 | 2.14 |
| A client has a token | **3.20** | 2.18 |

We had blamed the TLS handshakes, but they take 0.2 s. **Slow start took over a second,** because the spare's two new
links went through it one after the other.

## What we changed

- **A new link is padded through slow start** (`transport/warmup.py`), with 756 KB in six round trips, less any real
  traffic. Our first version doubled the padding at every heartbeat. That outran the congestion window, and held up a
  real message for 0.23 s. Now each dose waits for the echo of a ping.
- **A stage keeps such a link to two spares in the next city,** as it already did to a standby. It knows of them from
  its last look at the cluster's members, so it may miss a spare that joined in the last 80 s, which costs about 0.4 s.
  Naming each stage's successor in the plan would be exact, but then every spare that came or went would rewrite every
  plan.
- **Any gateway commits a repair at once.** It used to give the elected planner a second, although [two commits do no
  harm](why-etcd.md#the-election-is-not-what-keeps-plans-safe).
- **etcd elects a leader in 0.5 to 1 s,** and not 1 to 2, so that an election overlaps the detection of the dead stage.
  The price is a needless election on a swamped machine: we saw a leader step down once, as 136 workers started.
- **Suspicions and plans are sent to etcd again after 0.2 s,** and not 0.7, with no long pause before the last try.

Each figure below is one run on 32 busy cores, with the load average in brackets. Bold figures miss their target.

| what is lost | before | every change but the links to spares | every change |
|---|---|---|---|
| *Seconds to the first stream, without standbys* | | | |
| Perth's stage | **3.20** (22) | 2.56 (34) | 2.18 (31) |
| Melbourne's | 2.44 (31) | 2.72 (42) | 2.12 (21) |
| Perth's, and the planner | **3.85** (13) | **3.06** (37) | 2.60 (38) |
| Perth's, and etcd's leader | **8.85** (27) | 2.92 (32) | 2.78 (40) |
| *The longest wait of any stream, with standbys* | | | |
| Perth's stage | **3.02** (35) | 2.29 (35) | |
| Perth's, and the planner | | **3.16** (42) | 2.05 (19) |
| Perth's, and etcd's leader | | 2.42 (31) | |

With every change, each case that we ran met its target. But the evidence is rough. The first stage's scheduling also
changed between the columns. Links to spares do nothing for a ring with standbys, so 3.16 and 2.05 differ only by load
and chance. And we did not keep etcd's logs of the 8.85 s, so cannot say why it took so long.

Through the emulator, at loads of 16 to 28 and without the links to spares, losing a stage with the planner
(`python -m tools chaos --drill planner:1`) went from 2.74 s to 1.83, and with etcd's leader (`etcd-leader:2`) from 2.35 to 1.74.
With standbys, the longest waits in those drills were 2.12 and 2.19 s.

## What was left

- The first stage assumes that the replacement holds the streams' pages, and learns otherwise a trip later, which costs
  0.3 s. The gateway knows better, and could say so.
- The spare's own link to the next stage still starts cold, which costs 0.35 s. To warm it, a spare would have to dial
  every ring.
- Sending the shortest stream ahead by itself should bring the first one back sooner, but only by holding up the
  other 299. We did not build it.
