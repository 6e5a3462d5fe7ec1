# Branching on second choices

*The choice: draft a tree, with up to four choices after a row, and not a chain. It stands. Here a "guess" is a draft token, "the head" the
first stage, a "cell" a slot and an "attempt" a sequence.*

**The problem.** A wrong guess costs a whole trip, so a single chain of guesses cannot pass `1/(1-p)` tokens
a trip. With a chain, `steady` at 300 streams ran at a price of 0.04: rows were going cheap, and there was
nothing good left to spend them on. Meanwhile, where the early head's first choice is wrong (24% of tokens),
its second is right 48% of the time, and with the shared noise it knows which calls are close.

**The design.** A tree needed little more than a chain, once a row's place in the cache was parted from its position.

- The head hands out an attempt's *cells* in the order in which it sends rows (`ring/attempt.py`). A row names
  its parent by how many cells back it is, and attends to its ancestors only (`model/interface.py`). A window
  is still a run of consecutive cells, so the rules for repeats, gaps and epochs (`ring/track.py`) did not change.
- A branch may hang from any row in flight, in any later window. There is no tree shape to choose: a second
  choice is one more candidate for the budget, worth its chance of surviving.
- The tail accepts a row whose parent is the last accepted cell and whose token it sampled there. It skips the rest.
- When a second choice wins, nothing is sent, and no epoch ends. The dead cells stay until the next real
  reject, whose rollback lists the accepted cells that must move down to their positions.

The cost is those dead cells (`SPARE_CELLS` for each request), and that a page of output can reach the prefix
cache or a standby only once a rollback has made it straight.

**Measured.** The production ring in virtual time, on a recorded `steady` with the shipped heads, at commit
7713070; one run each, since a run is deterministic. The median's ratio to speculation off, then rows a token:

    python -m experiments.traced.sweep results/traces steady,steady:lan,steady:thin,steady:harbourline:30,steady:harbourline:1 \
        rules.max_choices=1 rules.max_choices=2 ''

| choices after a row | `harbourline`, 300 | 30 streams | a lone stream | `thin` | `lan` |
|---|---|---|---|---|---|
| 1 | 2.48, 2.4 | 2.60, 3.3 | 2.02, 3.3 | 2.09, 1.6 | 1.20, 1.3 |
| 1, always waiting for the early head | 2.53, 2.2 | 3.03, 3.4 | 2.03, 3.8 | | |
| 2 | 2.68, 3.1 | 3.94, 11 | 2.67, 6.2 | 2.15, 1.7 | 1.21, 1.4 |
| **4** | **2.69**, 3.3 | **4.13**, 14 | **3.72**, 10 | **2.16**, 1.7 | **1.20**, 1.4 |
| 8 | 2.68, 3.3 | | | | |

At 300 streams, four choices against one also took the slowest 1% from 1.98 to 2.16, total throughput from 1.79
to 2.12, and rejects from 121 to 69 a request. The first token's p99 stayed at 0.57 to 0.59 s.

The first row is unfair to chains: an n-gram guess that leaves early takes the only place, and the early head
cannot then overrule it. The second row (`rules.haste=0.0`) mends most of that. Part of what branching buys is
just this freedom to send a cheap guess now and a better one a step later.

The lone stream was held back here by the floor under the price, which kept the early head from looking deep.
With the floor at 0.001, the best chain reached 2.85, two choices 3.42 and four 5.17.

**Our wrong guess.** PipeInfer found wide trees always slower, and shard priced them at no more than 18% and did
not build them. Our own envelope said 4% at 300 streams. The first sweep, with quickly trained heads, gave 9.5
against 12.5 tokens a second, which is 32%. That flattered trees in turn: on the same traces today's scheduler
takes a chain to 11.5. The lasting figures are 6 to 8% on the median at 300 streams, 17 to 18% on throughput, and 36%
with 30 streams. So we were not far out on a full ring, and badly out on one with rows to spare.

**Chosen:** four. Where rows are dear the price closes the branches by itself, so no case measured here loses.

**A caution.** Traces hold only the true path. A guess after a wrong one borrows the true path's chances, so the
rows spent on dead branches are an estimate.
