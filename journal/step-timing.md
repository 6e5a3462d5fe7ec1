# Where the last tenth could come from

*[A later entry](real-time.md) found where real processes lost their time, and it was not in the datagrams.*

**The problem.** 300 streams of fresh code ([`steady`](README.md#the-setup-behind-the-figures)) ran at 2.79 times speculation off in virtual time, and the aim was to pass 3 with real processes.
The first stage was 97% busy and the others under two thirds, the draft tree grew only one level a step, and a loaded trip took 222 ms against 184.

**The choice.** We stopped tuning the scheduler, which has about 2% left to give. We built five ideas for it, and none gained more than 3%, even with drafts that were too good to be true.
The ring is bound by the rows that its stages can run, and by the drafter's hit rate: 0.01 of hit rate is worth 2.6%, and 0.1 of a layer of the drafter's cost 1.9%.
We kept three small changes to [the price of a draft](draft-budget.md#the-price), and compression for thin links. **With real processes the aim was missed:** [2.73 times off, against 2.71 before](speed-history.md#the-third-version-23befc1).
The cheaper drafter's 4% in virtual time did not show. In one traced run on an overloaded machine, a hop took about 2 ms longer in datagrams than on TCP, and the median was 4% lower.

All figures here are the median over off, in virtual time (`python -m experiments.traced.sweep`), on workloads made for tuning. Each is one
deterministic run, and differences under 0.02 are noise. Tables differ in their drafter, so compare within one.

## Where a token's time goes

In the middle half of the streams, a token takes 60 ms on average. The table divides that by which of the drafter's choices the token was, and by whether that draft had been sent. The drafter is the old network, charged as 0.35 of a layer.

| the true token was | its row left in time | it cost a whole trip (225 ms) |
|---|---|---|
| the drafter's first choice (75%) | 11.0 ms | 9.7 ms: too deep in the tree to be worth a row |
| its second (12.5%) | 1.4 | 13.0 |
| its third or fourth (7%) | 0.3 | 11.5 |
| none of them (6%) | | 12.5 |

Four fifths of the time is whole trips, and waiting for the draft tree's next level is only a sixth. Of a trip's 225 ms, 160 are the wire's and 20 the stages' fixed cost.
And any gain is partly taken back: faster streams ask for more rows, which raises the price.

## What lost

A *level* is one more token of depth in the draft tree, and a *verdict* is the last stage's answer to a step.

| idea | without | with | why |
|---|---|---|---|
| **Two levels from one pass**, the second nearly as good as the first, and free (synthetic: `played.LEVELS_AHEAD=1,played.SPOILED=0.3`, at commit b376e53) | 3.14 | 3.22 | A real second level costs another pass of the drafter, which takes 3%. |
| Four levels, likewise | 3.14 | 3.23 | So drafters no longer have a way to offer such chains. Only a grammar's forced tokens travel like that. |
| **Waiting for the next verdicts**, if they are due within 0.2, 0.35 or 0.5 of a step | 2.88 | 2.88, 2.87, 2.86 | A correction waits half a step on average, which is 3% of a trip. But an idle first stage costs as much. |
| **Sizing each step to end as verdicts arrive**, within a quarter or a half of its length | 2.88 | 2.85, 2.84 | Prompts make steps uneven, so the phase never locks, and good drafts are cut to fit. |
| **Asking the drafter only once a row's children could be sent** | 2.88 | 2.89 | Most of its cost is the pass, not the rows. It would need old rows' states kept. |
| Sending n-gram drafts a step early, more often (`haste` 0, 0.1, 0.25) | 3.14 | 3.13, 3.11 | The rows that it wastes cost what the steps save. |

The code of the third, fourth and fifth is in commit `456f01e`.

**Using the idle later stages** lost on paper, so we did not build it. They could run a batch's likeliest rows first, as a step of their own, if they had
5 ms to spare in each step. With the old drafter they had, and we reckoned on 5%. With the cheap one they are 85% busy, and have 2 ms. The drafter cannot move to the second stage either: a
level would then take 40 ms more. The last stage is still only half busy, and could put prompts after tokens; we reckon that at 1%.

**Settings** are flat, as the [first sweep](draft-budget.md) found. Each of these stayed within 2% of 3.14: the price times 0.7 or 1.4; steps half as long; prompts that wait 0.3 s before
drafts give way; discounts for depth, for lateness, and for unlikely choices; and no favour for slow streams.

## What we kept

- **The price counts all of the first stage's time.** It was derived from the layers' cost alone, and missed the drafter and the interpreter. It now also
  uses the share of the first stage's cycle that is not fixed cost, and the fudge factor fell from 1.4 to 1.1. With the usual drafter nothing changes (2.88, 2.89). With one
  that costs two layers, as on a slow processor, 2.26 became 2.33.
- **A prompt may wait 50 ms** before drafts give way to it, unless a link is the bottleneck. Twice that was worth 0.6% on `steady` and 11% on `repetitive`, but added 70 ms to the first token's p99.
- **A new ring's price starts high**, and falls over 1.5 s. With 30 streams of `storm` on `thin`, drafts flooded the link before it had been measured,
  and the first token's p99 was 0.86 s against off's 0.62. It is now 0.61.
- **Rows are compressed when a link is the bottleneck** (`control/row_compression.py`), without loss. Only the byte that holds the exponent is coded, which saves 16% of the toy's
  rows and 32% of SmolLM2's, in 0.24 and 1.0 ms for 200 rows. Windows also travel without their fields' names now. On `thin`, `steady` went from 2.25 to 2.38 times off (with the
  change to the price above), and off's own first-token p99 from 8.4 to 3.3 s.

## The drafter's cost against its hit rate

| drafter | first choice right: all; the median request | charged, of a layer | `steady` | sustained | 600 streams |
|---|---|---|---|---|---|
| the old network | 0.776; 0.760 | 0.93 | 2.79 | | |
| the same, if it were as cheap as the new (synthetic) | 0.776; 0.760 | 0.46 | 3.11 | 2.86* | 2.36* |
| [the new one](cheaper-drafter.md), part trained | 0.746; 0.722 | 0.46 | 2.89 | 2.64 | 2.21 |

\* Charged as 0.39.

**Wrong guesses.** We expected levels to be the large gain, since the tree grows so slowly, and expected timing steps to the verdicts to be nearly free. And we first
put 0.01 of hit rate at 1.7%, from misses mended at random. A real drafter's losses fall on the streams that do not loop, and those set the median.

**What would pass 3.** The old hit rate at the new cost; or half the streams on a ring, as with `--standby`. Both together come to about 3.9.

## A floor that broke on a real model

Undistilled Gemma 3 270M, with 8 streams on a busy machine, gave 1.34 times off, but its slowest stream only 0.91. The price had missed two things.

- **A draft can cost the last stage far more than a prompt's row.** Each row that it samples at pays for an output matrix of 262,000 tokens: 1.1 ms, where the fit over
  all rows said 0.12. The last stage now reports what a draft costs it, counting those that it skips.
- **On a quiet ring a row still delays its own batch**, at every stage. The formula assumed that steps run back to back. That is so with a drafter, but
  n-gram drafts all leave with their root. The price is now at least that delay's cost. It changes nothing for the toy, with one stream or 300.

The next run gave 1.63, and 1.43 for the slowest stream. That is weak evidence: the machine was busier still, and in both runs the ring was once wrongly taken for a limping one and re-formed.
