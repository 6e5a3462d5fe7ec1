# One budget, and its price

*The choice: one budget for all requests, in which a draft goes if its expected gain reaches a price derived from the ring's load. It
stands. Since then the price has been refined, and the last stage's drafter and the stopping of doomed rows have gone: see
[where the last tenth could come from](step-timing.md). Here a "guess" is a draft token, "the head" the first stage, and a "guess head" a drafter.*

**The problem.** The first version gave each request a depth that followed its accept depth, and made 1.50 times
speculation off on `steady`. A depth knows nothing of *this* guess, nor of what a row costs everyone else, and no
fixed setting keeps the 0.95 floor on `lan` and `saturated`.

Figures here are the median over speculation off, in virtual time (`experiments/traced`), on workloads made by
`relay bench` from other code than the measured ones. Each is one deterministic run, and differences under 1% are noise.
Most date from the first, quickly trained heads (hit rate 0.70), and those of "shipped heads" from before [hindsight](residual-correction.md), so compare within a table.

## What to send

| policy, `steady` on `harbourline` | quick heads | shipped heads |
|---|---|---|
| depth follows accept depth, blending 0.3 of each reject | 1.37 | |
| the same, blending 0.08 (the first version, `9dc64cc`) | 1.54 | |
| fixed 8 | 1.53 | 1.50 |
| priced, from n-grams alone | | 1.35 |
| priced, with the late head | | 1.79 |
| priced, with the early head and no late one | | 2.69 |
| priced, with both | 2.43 | 2.69 |

A depth that reacts quickly is worse than a fixed one: rejects at depth zero are common, so it keeps collapsing.
The late head is worth nothing on a full ring once there is an early one, so it is asked only when rows are cheap or the early head is idle.

A guess's chance comes from the head that made it, or from a table of match length and heat, and is corrected by how that
source has fared for this request (`ring/guessing/odds.py`). Its worth is its chance of surviving, with two adjustments:

- **Late guesses are worth less**, because the parent's verdict would soon bring the token anyway. Without this, 2.37 at 3.8 rows
  a token; with it, 2.42 at 3.2.
- **Slow streams are favoured**, by up to twice. On `starve` over `lan` that took the slowest 1% from 1.02 to 1.10, and cost no one anything.

## The price

We meant to find it with a feedback loop on the queue, but the signal is a trip late. It can be derived instead. Steps run back to back, so each lasts
`step / (1 - load)`, and one more row a second costs all streams together

    price = tokens a second × row time × (share of a trip spent in stages) / (1 - load)

Every term is measured, and the row time is that of the slowest stage or link. The median price came out at about 0.08 on
`harbourline`, 0.4 on `lan`, 0.3 on `busy` and `thin`, and 1 on `saturated`, where nothing is guessed and no head runs. The
optimum is flat: scaling it by 0.6, 1 and 1.5 gave 2.34, 2.39 and 2.38.

**A rebate for right guesses lost.** A right guess takes a row that its token needed anyway, so we tried charging only wrong ones:
`price / (1 + price)`, at a higher scale (`67acfe0`). It looked better on every cell of the first sweep, and we landed it. A sweep of the fullest rings took it out again:

| median, slowest 1% | `steady` | `steady` on `lan` | `storm` on `saturated` | 600 of `steady` on `lan` |
|---|---|---|---|---|
| **scale 1.4, no rebate** | 2.72, 2.17 | 1.21, 1.11 | 1.02, 1.01 | 0.99, 0.98 |
| scale 2, half the rebate | 2.73, 2.18 | 1.20, 1.12 | 1.04, 1.02 | 1.03, 0.97 |
| scale 2, all of it | 2.73, 2.17 | 1.24, 1.13 | 1.16, **0.95** | 1.00, **0.93** |

The row is free over the whole run, but not to the hard stream that waits behind it now.

## Guesses and prompts

We expected a large gain from letting guesses ride beside prompts, since streams ran at 7 to 10 tokens a second while prompts
were arriving and 15 afterwards. It gave nothing (2.39 to 2.43 over every setting tried): the head is simply full. What matters is the first
token. Waiting prompts add to the price, and at first stopped all guessing at 0.2 s; at 0.5 s, `storm` on `thin` broke the bound (p99 1.18 s against off's 0.80).

Two mistakes of ours broke the floor, or nearly:
- The step's bound was a multiple of the *largest* fixed cost, which the early head inflates. So with speculation on, a saturated ring
  took bigger steps though it guessed nothing, and its slowest 1% was 0.963. With the median stage's cost, 0.998.
- We let the early head remember prompts through any queue, as that costs only 4% of a stage. On `busy`, near capacity, that and its feedback took the first token's p99
  on `starve` from 3.2 to 5.1 s. It now stops remembering at a price of 0.9.

On `thin`, a fresh ring then broke the bound in another way (`storm`, 30 streams: 1.10 s against off's 0.81). The head filled the first trips
with guesses before any link had been measured, and prompts queued behind them. Now no guess leaves until rows have been round once,
and a queue adds to the price as waiting prompts do: 0.88 s. Near a link's capacity the first token's p99 still swings by 20%
from run to run, with speculation on or off, since a 5% error in the link's cost decides whether the backlog grows. Sending 8% faster while there is no queue did not steady it.

On `far`, real processes came within 20 ms of the bound (0.87 s against 0.64). The worst cases were long prompts, which shared every
step with guesses because the price fell as their own rows left. The price now counts how long the oldest prompt has waited too:

| the eight longest waits, over off's; and the median | `steady` | `repetitive` | `starve` on `far` |
|---|---|---|---|
| rows waiting, all guessing stops at 0.2 s | +68 ms; 2.82 | +174 ms; 30.5 | +147 ms; 3.23 |
| the same, at 0.13 s | +38 ms; 2.80 | +96 ms; 30.0 | +126 ms; 3.23 |
| rows and the time waited, at 0.2 s | +30 ms; 2.78 | +31 ms; 28.5 | +61 ms; 3.21 |
| **the same, at 0.3 s** | +44 ms; 2.79 | +59 ms; 29.5 | +83 ms; 3.23 |

We gave up 1 to 3% of the median for that slack.

## Smaller choices

| | tried | chosen |
|---|---|---|
| Sending an n-gram guess before the early head has looked (`haste`) | Quick heads: 0.6: 2.36; 0.25: 2.39; 0.1: 2.40; 0: 2.42. Shipped: 0.1: 2.70; 0.02: 2.68 | 0.1. Theory said 0.25. |
| How fast a late guess loses its worth (`lateness`) | 0.25: 2.66; 1: 2.68; 2: 2.69 | 2 |
| Guesses beside a full step of prompts, on `repetitive` | 0.3 of a step: 27.9; 0.6: 30.6. No change elsewhere. | 0.6 |
| What a look by the early head must gain, over its cost | `storm`: 2.5: 3.9; 1: 4.7; 0.3: 5.3; 0.1: 5.3. `steady` moves by 1%. | 0.3: averting a reject saves a trip, not a token |
| Longer steps | Rows for 3.2 times the fixed cost, not 2.4: off loses 3% on `lan`, and `storm` 3% | 2.4 |
| The least price, for a lone stream (shipped heads) | 0.01: 3.7; 0.004: 4.7; 0.002: 5.0; 0.001: 5.2, at 48 rows a token | 0.002, at 42 rows a token |
| Holding a batch for the early head to stop doomed rows, on `thin` | `steady` 2.16 either way; `repetitive`'s first-token p99 6.7 s against 7.2 | Only when the bottleneck is past the head. Otherwise the batch leaves first. |

Stopping rows brought a bug that we found by reading: a stopped row stayed among those that guesses grow from, though its cell had gone to another.

**The bound.** With [hindsight](residual-correction.md) in the heads this reaches 2.79 in virtual time. Mending misses at random
(`experiments/traced/synthetic.py`) shows that 3.0 needs a hit rate of 0.82, against their 0.78 on the same text. An early head of half the cost and the same
hit rate would add 9%, and a free one 18%; each setting above moves the median by 1 or 2%. [Real processes](first-stage-cpu.md) reach 2.72.
