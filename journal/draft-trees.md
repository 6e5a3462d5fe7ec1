# Draft a tree, not a chain

**The problem.** A wrong draft costs a whole trip round the ring. So if each draft is right with probability `p`, one
chain of drafts cannot yield more than `1/(1-p)` tokens a trip, however long it is. With chains, 300 streams left the
ring with capacity to spare and nothing worth sending: [the draft budget](draft-budget.md) was accepting drafts with
only a 4% chance of being used. Meanwhile the drafter's first choice was wrong for 24% of tokens, and in 48% of those
its second choice was right. Because it shares the request's sampling noise, it also knows which calls are close.

**The choice.** Send up to four alternatives after any row in flight. Against the best chain, this gains 6 to 8% for the
median stream on a full ring, 17 to 18% in total throughput, and 36% with 30 streams. It was our largest single gain.

## The design

EAGLE and Medusa verify one tree in one pass. Ours grows while it is in flight, a level at each step. That needed little
more than a chain did, once a row's KV cache slot was separated from its position.

- The first stage hands out slots in the order in which it sends rows. A row names its parent, and attends only to its
  ancestors. Each step's rows still fill consecutive slots, so [the rules for lost and repeated
  messages](window-protocol.md) did not change.
- A branch may start from any row in flight, in any later step. There is no tree shape to choose. A second choice is one
  more candidate for the budget, valued by the chance that it and all its ancestors are right.
- The last stage accepts a row if its parent is the last accepted row, and its token is the one that was sampled there.
  It skips the rest.
- When a second choice wins, nothing is sent and nothing is rolled back. The losing rows stay in the KV cache until the
  next real reject, whose rollback also moves the accepted rows down to their positions.

The cost is spare slots in each sequence's KV cache for those losing rows. Also, a page of output cannot enter the
prefix cache or be mirrored until a rollback has compacted it.

## Measurements

These are the median stream's speed over speculation off, with the rows run for each committed token in brackets. They
are from [virtual time](README.md#the-setup-behind-the-figures), on a recording of `steady` with [the first
drafters](first-drafters.md), at commit 7713070. A run is deterministic, so there is one of each.

    python -m experiments.traced.sweep results/traces steady,steady:lan,steady:thin,steady:harbourline:30,steady:harbourline:1 \
        rules.max_choices=1 rules.max_choices=2 ''

| choices after a row | 300 streams | 30 streams | one stream | 300, on 32 Mbit/s links (`thin`) | 300, on 1 ms hops (`lan`) |
|---|---|---|---|---|---|
| 1 | 2.48 (2.4) | 2.60 (3.3) | 2.02 (3.3) | 2.09 (1.6) | 1.20 (1.3) |
| 1, always waiting for the drafter | 2.53 (2.2) | 3.03 (3.4) | 2.03 (3.8) | | |
| 2 | 2.68 (3.1) | 3.94 (11) | 2.67 (6.2) | 2.15 (1.7) | 1.21 (1.4) |
| **4** | **2.69** (3.3) | **4.13** (14) | **3.72** (10) | **2.16** (1.7) | **1.20** (1.4) |
| 8 | 2.68 (3.3) | | | | |

The fewer the streams, the more a tree gains, because spare capacity turns into branches. Where capacity is short
(`thin`, `lan`), the budget sends few branches, so no case here loses. At 300 streams, going from one choice to four
also raised the slowest 1% from 1.98 to 2.16 times off, and total throughput from 1.79 to 2.12. Rejects fell from 121 a
request to 69, and the first token's p99 stayed at 0.57 to 0.59 s.

The first row is unfair to chains. An n-gram draft can leave a step before the drafter has run, and in a chain it then
takes the only place. The second row (`rules.haste=0.0`) makes it wait. So part of what a tree buys is just the freedom
to send a cheap draft now and a better one a step later.

The single stream was held back in these runs by the budget's threshold, which never fell low enough to let the drafter
look deep. With the threshold allowed down to 0.001, the best chain reached 2.85, two choices 3.42 and four 5.17.

## Wrong guesses

PipeInfer found wide trees always slower. The shard project estimated their gain at no more than 18%, and did not build
them. Our own estimate was 4% at 300 streams. Our first sweep, with quickly trained drafters, then gave 9.5 tokens a
second for chains and 12.5 for trees, or 32%. That flattered trees, since a later scheduler took chains to 11.5 on the
same recording. In the end our estimate was not far out for a full ring, and badly out for one with capacity to spare.

**A caution.** A recording holds only the true text. A draft that follows a wrong one borrows the true path's
probabilities, so the number of rows spent on losing branches is an estimate.
