# One draft budget for all requests, and its price

*Later changes: the price has been [refined](step-timing.md#what-we-kept), the last stage's drafter [is
gone](cheaper-drafter.md), and unlikely drafts are [no longer taken back](one-step.md) from a batch. The design stands.*

**The problem.** How many draft tokens should each request have in flight? Our first version gave each request a depth
that followed how deep its drafts had lately been accepted, and reached 1.50 times the speed of speculation off. A depth
knows nothing about whether *this* draft is likely, nor about how much one more row slows every other stream. No fixed
setting could keep our promise that speculation is never below 0.95 of off, both on a fast network and on a ring with no
compute to spare.

**The choice.** All requests' candidate drafts compete in one budget. A candidate's *expected gain* is the number of
tokens that sending it should win. The *price* is the number of tokens that one more row costs all other streams by
delaying them, and it is computed from the ring's measured load. In each step, candidates are sent best first while
their gain reaches the price. So predictable text runs far ahead, and a full ring stops drafting by itself. This gave
2.69 times off, where a fixed depth of 8 gave 1.50.

For example, take two streams at a price of 0.08. Each draft shows the chance that it and all its ancestors are right
(the numbers are made up):

```
copying a function     A - b 0.98 - c 0.96 - d 0.94 - e 0.92 - ...     all sent, dozens deep

writing new code       A - b 0.60 - c 0.42 - d 0.21 - e 0.06           e is not sent
                         |        \ x 0.11
                         | y 0.25 - z 0.15
                         \ w 0.04                                      nor is w
```

If the load raises the price to 0.3, the first stream is unaffected, and the second sends only `b` and `c`.

Unless they say otherwise, figures are the median stream's speed over speculation off, in [virtual
time](README.md#the-setup-behind-the-figures), on workloads made from other code than the published ones. Each is one
deterministic run, and differences under 1% are noise. Most used quickly trained drafters with a hit rate of 0.70.
"Trained" means [the first drafters](first-drafters.md) that we shipped, before residual correction. So compare only
within a table.

## What to send

| policy, for `steady` on `harbourline` | quick drafters | trained |
|---|---|---|
| A depth that moves 0.3 of the way to the accepted depth at each reject | 1.37 | |
| The same, moving 0.08 of the way (the first version, `9dc64cc`) | 1.54 | |
| A fixed depth of 8 | 1.53 | 1.50 |
| The budget, with n-gram drafts alone | | 1.35 |
| The budget, with the last stage's drafter | | 1.79 |
| The budget, with the first stage's drafter | | 2.69 |
| The budget, with both | 2.43 | 2.69 |

A depth that adapts quickly is worse than a fixed one: rejects of the very first draft are common, so it keeps
collapsing. And on a full ring the last stage's drafter adds nothing to the first stage's, which is why it was later
removed.

A draft's probability comes from the drafter, or for an n-gram draft from a table by match length and temperature. It is
then corrected by how that source has fared in this request (`speculation/tree/acceptance.py`). The expected gain is the
probability that the draft and all its ancestors are right, with two adjustments:

- **A draft that leaves long after its parent gains less,** because the parent's verification will soon bring that token
  anyway. Without this discount we got 2.37, running 3.8 rows for each committed token. With it, 2.42 at 3.2 rows.
- **A slow stream's drafts count for more,** by up to twice ([now eight times](one-step.md#one-tenants-easy-streams)).
  With easy and hard requests mixed on 1 ms hops (`starve` on `lan`), that raised the slowest 1% from 1.02 to 1.10, and
  slowed nobody.

## The price

We had meant to find the price with a feedback loop on the queue's length, but that signal arrives a trip late. It can
be derived instead.

Let `load` be the share of the bottleneck's time that goes on rows, and not on a step's fixed cost. Steps run back to
back, so each lasts `fixed cost / (1 - load)`. One more row a second adds `row time` to the load, and so lengthens every
step by `row time / (1 - load)` of itself. Only the part of a trip that is spent in stages grows; the part on the wire
does not. All streams together therefore lose

    price = (all streams' tokens a second) × row time × (share of a trip spent in stages) / (1 - load)

tokens for each extra row. Every term is measured while serving, and the row time is that of the slowest stage or link.

The median price came out at about 0.08 on `harbourline`, so a draft there needs roughly an 8% chance. It was 0.4 on
`lan`, 0.3 on `busy` and `thin`, and 1 on `saturated`, where no draft can pay and the drafter is not even run. The
result is not sensitive to it: scaling the price by 0.6, 1 and 1.5 gave 2.34, 2.39 and 2.38.

### A rebate for right drafts lost

A right draft uses a row that its token would have needed anyway. So we tried charging only for wrong ones, by using
`price / (1 + price)` as the threshold at a higher scale (`67acfe0`). It looked better in every case of the first sweep,
and we merged it. A sweep of the fullest rings made us take it out again. Each pair is the median stream and the slowest
1%:

| | `steady` | `steady` on `lan` | `storm` on `saturated` | 600 streams of `steady` on `lan` |
|---|---|---|---|---|
| **Price times 1.4, no rebate** | 2.72, 2.17 | 1.21, 1.11 | 1.02, 1.01 | 0.99, 0.98 |
| Times 2, half the rebate | 2.73, 2.18 | 1.20, 1.12 | 1.04, 1.02 | 1.03, 0.97 |
| Times 2, the full rebate | 2.73, 2.17 | 1.24, 1.13 | 1.16, **0.95** | 1.00, **0.93** |

The rebate helps the median and pushes the slowest streams to the 0.95 floor and through it. A right draft's row is free
over the whole run, but it is not free to the hard-to-predict stream that waits behind it now.

## Drafts against prompts

Streams ran at 7 to 10 tokens a second while prompts were still arriving, and at 15 afterwards. So we expected a large
gain from giving drafts more room beside prefill. We got none (2.39 to 2.43 over every setting), because the first stage
is simply full.

What the setting does decide is the time to the first token. We promise that its p99 is within 1.25 times, or 250 ms, of
speculation off's. So waiting prompts add to the price, and at first all drafting stopped once 0.2 s of prefill was
waiting. At 0.5 s, `storm` on `thin` broke the promise (1.18 s against off's 0.80). Four more cases broke a promise, or
nearly did:

1. **A saturated ring took larger steps with speculation on, though it sent no drafts.** A step's size was a multiple of
   the *largest* stage's fixed cost, and the drafter inflates the first stage's. The slowest 1% was 0.963 of off. Using
   the median stage's cost gave 0.998.
2. **The drafter kept reading prompts into its own KV cache however long the queue was,** since that costs only 4% of a
   stage. Near capacity (`starve` on `busy`), that and its feedback raised the first token's p99 from 3.2 to 5.1 s. It
   now stops at a price of 0.9.
3. **A new ring flooded a thin link before it had measured it,** and prompts queued behind the drafts (30 streams of
   `storm` on `thin`: 1.10 s against off's 0.81). We held drafts back until rows had been round once, and made a link's
   queue add to the price. That gave 0.88 s.
4. **Long prompts shared every step with drafts,** because the price fell as their own rows left the queue. With 60 ms
   hops (`far`), real processes came within 20 ms of the limit (0.87 s against 0.64). The price now also counts how long
   the oldest prompt has waited.

For that last change, each pair below is how much later than with speculation off the eight slowest first tokens came,
and the median stream's speed-up:

| the price counts | all drafting stops at | `steady` | `repetitive` | `starve` on `far` |
|---|---|---|---|---|
| rows waiting | 0.2 s | +68 ms; 2.82 | +174 ms; 30.5 | +147 ms; 3.23 |
| rows waiting | 0.13 s | +38 ms; 2.80 | +96 ms; 30.0 | +126 ms; 3.23 |
| rows waiting, and time waited | 0.2 s | +30 ms; 2.78 | +31 ms; 28.5 | +61 ms; 3.21 |
| **rows waiting, and time waited** | **0.3 s** | +44 ms; 2.79 | +59 ms; 29.5 | +83 ms; 3.23 |

We gave up 1 to 3% of the median for that margin. Near a link's capacity the first token's p99 still swings by 20% from
run to run, with speculation on or off, because a 5% error in the link's estimated cost decides whether the queue grows.
Sending 8% faster while there was no queue did not steady it.

## Smaller settings

None of these moves `steady` by more than 1 or 2%. They matter at the edges, on very predictable text or for one stream.

| setting | values tried, and their speed-ups | chosen |
|---|---|---|
| `haste`: the gain, in tokens, credited to an n-gram draft for leaving a step before the drafter has run | Quick drafters: 0.6 gave 2.36, 0.25 gave 2.39, 0.1 gave 2.40 and 0 gave 2.42. Trained: 0.1 gave 2.70, and 0.02 gave 2.68. | 0.1 at the time. Theory said 0.25. |
| `lateness`: how fast a late draft loses its gain | 0.25 gave 2.66, 1 gave 2.68 and 2 gave 2.69. | 2 |
| How much drafts may lengthen a step that prompts have filled | On `repetitive`, 0.3 of a step gave 27.9 and 0.6 gave 30.6. No change elsewhere. | 0.6 |
| What running the drafter on a row must gain, as a multiple of its cost | On `storm`, 2.5 gave 3.9, 1 gave 4.7, and 0.3 and 0.1 both gave 5.3. | 0.3, since averting a reject saves a whole trip and not one token |
| A step's rows, as a multiple of its fixed cost | At 3.2 and not 2.4, speculation off loses 3% on `lan`, and `storm` loses 3%. | 2.4 |
| The lowest price, which only a nearly idle ring reaches | For one stream with trained drafters, 0.01 gave 3.7, 0.004 gave 4.7, 0.002 gave 5.0 and 0.001 gave 5.2, at 48 rows a token. | 0.002, at 42 rows a token |
| Holding a batch until the drafter has run, to take back rows that it then doubts | On `thin`, `steady` gave 2.16 either way, and `repetitive`'s first-token p99 was 6.7 s against 7.2. | Only when the bottleneck was past the first stage. Since removed. |

Taking rows back brought a bug that we found by reading the code: drafts could still grow from a removed row, whose slot
had gone to another.

## The rules in 0.7

[The manual](../docs/architecture.md#the-price-of-a-draft) has what a user needs. These are the finer points.

Three things are called a budget. The *KV budget* grants pages. The *token budget* sizes each step, and measures the ring's
load to set a price. The *draft budget* chooses the drafts that are worth that price. Whenever prompts or batches are queueing, a charge is added to the price, which soon stops all drafts.

A candidate's probability is adjusted in three ways before it meets the price. It is boosted if its stream is slower than the
others, or braked if faster, discounted if its parent's verdict will soon be back anyway, and divided by its row's cost.

Each stage fits its steps' times (`ring/meters/cost_meter.py`): a fixed cost, a cost for each row, and one for each slot of KV cache that is read.
A step reads a stream's cache once for all its rows. So a draft that leaves alone pays for that reading, and one beside its parent does not. So a
sibling makes its pass before the step, and makes more of them where the readings that they spare repay that.

The price serves all streams together, and a stream whose own drafts are wrong would only lose by it. So the *slowdown guard* (`ring/drafting/slowdown_guard.py`)
keeps each stream's *lead* over speculation off, from an estimate of what drafts add to a trip (`ring/drafting/draft_delay.py`).
While more than the slowest 1% are behind, every draft is charged more, except those that help such a stream to catch up, until its own have failed.
A stream with a long way to go is [lent](guards-that-lend.md) part of what a proven drafter should gain it, and each miss or delayed token shrinks the loan until its next right draft.

## What bounds it

With [residual correction](residual-correction.md) in the drafter, the budget reached 2.79 in virtual time, and [real
processes](first-stage-cpu.md) 2.72. The rest depends on the drafter. Turning some of its misses into hits at random
(`experiments/traced/synthetic.py`) showed that 3.0 needs a hit rate of 0.82, against its 0.78 on the same text. A
drafter of half the cost and the same hit rate would add 9%, and a free one 18%. That led to [a cheaper
drafter](cheaper-drafter.md).
