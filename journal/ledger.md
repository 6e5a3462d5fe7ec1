# A ledger for speculation

*[A later entry](mending-the-guards.md) changes how reading is bounded, and what `lan` loses.*

**The problem.** Each cost of speculation had a price of its own, some had none, and nothing looked at the outcome. So speculation fell to between
0.5 and 0.9 of off in five ways ([F3](bugs/f3-sibling-reads-again.md), [F4](bugs/f4-hard-stream-pays.md), [F6](bugs/f6-reading-is-not-priced.md),
[F7](bugs/f7-drafter-runs-for-nothing.md), [F8](bugs/f8-one-stage-overhead.md)).

**The choice.** The price still chooses drafts, and two guards watch what comes of it. Neither binds on the headline.

| guard | whom it watches | what it does |
|---|---|---|
| `ring/drafting/speculation_budget.py` | The average stream: time saved by right drafts, less all the time that speculation took, plus 2% of its life | Bounds a step's drafts and the drafter's reading by those funds. When they are spent, all of speculation stops. |
| `ring/drafting/slowdown_guard.py` | The slowest 1%: each stream's lead over speculation off | Adds a charge to the price while they are behind. Reading is then bounded by the poorest stream's funds. |

## What it costs

On over off for `steady` at 300 streams, in virtual time: the median, the slowest 1% and the total.

    python -m experiments.traced.sweep TRACES steady,steady:lan,steady:thin '' ring.floor._MAX_CHARGE=0,ring.ledger.ALLOWANCE=100

| profile | neither guard | both |
|---|---|---|
| `harbourline` | 2.80, 2.23, 2.30 | 2.81, 2.20, 2.29 |
| `thin` | 2.25, 1.70, 1.98 | 2.25, 1.70, 1.98 |
| `lan` | 1.33, 1.20, 1.18 | 1.20, 1.16, 1.03 |

Counting the links too ([F4](bugs/f4-hard-stream-pays.md#three-draws-that-still-missed)) left a generated `steady` as it was on `harbourline`, and took 1% of its median on `lan` and on `thin`.

A rest is hard to end, since the allowance grows only as streams outlive what was expected of them, or as new ones come. So a drafter that gains under
a fifth may spend its funds on starting, and then gain those streams nothing.

## The rules in 0.7

[The manual](../docs/architecture.md#when-speculation-stops) has what a user needs. These are the finer points.

The price goes by what a draft should gain. The *speculation budget* (`ring/drafting/speculation_budget.py`) goes by what happened. A right draft saves its stream the time by
which it left before its verdict came. Everything that speculation does costs every stream some time: draft rows, the drafter's passes and its
reading, taps, grammars' masks and the trees' own work. Each stream also brings an allowance, 2% of its expected life, and up to as much again for a drafter that has proved good. When the average stream's
savings and allowance are spent, speculation *pauses*: no drafts, no noting, no taps and no trees, until the allowance has grown again.
Whatever the others have saved, it also pauses before the slowest streams have lost 4% of their whole answers' time, and their loans.

`relay status` names the one thing that holds each ring's drafts back most, which its JSON has as `draft_limit` (`ring/drafting/draft_limit.py`). It is the first of these that applies:
`off` or `fixed_depth`, by `--speculation`; `ledger_rests`, if the speculation budget has paused it; `ledger_funds`, if the last step had room for more drafts than that budget would pay for; `links` that are behind;
a `takeover` of another ring's streams; or the largest part of the price, which is the slowdown guard's charge (`floor`), waiting `prompts`, the `load`, the `links` or a new ring's `slow_start`.
It is `none` if the price is under 0.05, or no stream wants drafts.

## Making the two work together

Each guard passed its own tests, and together they failed five. The cases are in `tests/simulator/test_speculation_budget.py` and `tests/simulator/floor.py`.

| what went wrong | the change |
|---|---|
| The drafter's reading put every stream behind, and the charge then stopped the drafts that would have repaid it: 0.92 with a good head. | A new stream gets a trial of two rejects before it pays the charge. |
| What predicted streams had saved was spent on reading for a poor head, at the others' cost. | While any is behind, the poorest funds bound reading. |
| After a rest began, tokens waited 0.8 s for the ring's batches to thin out, though those held prompts. | Only a remnant of a batch waits. |
| On a busy ring costs are guessed a little too low, and the error grows with the gains: 0.949. | Nine tenths of a saving count. At eight tenths, a sibling that gains 1.2 was rested for good. |
| Reading took half the funds, and a good sibling ran out before it had repaid that: 1.04, where it can gain 1.8. | It takes three tenths. |

These did not help: an allowance of 1% or 1.5% (good siblings rested too soon), a part of the charge for streams that are catching up (the head fell
to 0.92), and bounding drafts by the poorest funds too.
