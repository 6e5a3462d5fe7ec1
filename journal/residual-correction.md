# Residual correction: a drafter that learns from its errors within a request

*This was measured on [the first drafters](first-drafters.md), and its scripts run at commit 9fe4d89. [The present
drafter](cheaper-drafter.md) keeps the idea.*

**The problem.** The drafter's first choice was right 0.758 of the time on fresh text, and we reckoned that each 0.01
more was worth 2.5% of a full ring's speed. It could not grow: it was at our limit of 15% of the model's weights, and
half a layer more compute would have had to buy 0.03. So we looked for *information* that it was not using.

**The choice.** The drafter works by predicting the model's final hidden state. One trip later, the last stage sends
back the true final state, so the drafter can know exactly how wrong each prediction was. It now keeps those errors. For
each new draft it attends over the earlier ones in the same request, and adds the errors that it made in similar places
to its prediction. No weight changes while serving. The hit rate rose to 0.775, and the median stream's speed by 2%.

```
first stage's output ──> drafter ──> predicted final state ──(+)──> output matrix ──> draft token
                                        │            │        ^
                           kept, as a key            query    │ the errors at similar keys, averaged
                                        v            v        │
true final state, a trip later ──> [ this request's earlier rows: key, and error = true - predicted ]
```

It runs 0.04 of a layer more. The feedback from the last stage doubled to 256 bytes a row, and the drafter's KV cache
gained a second layer. To pay for the weights, the last stage's drafter had its MLP cut from 128 to 96. The code is now
`speculation/drafters/distilled/kernels/correction.py`.

## What was tried

Each run began from the drafter that we then shipped, and had one core of a busy machine and steps of 4,096 tokens. The
score is *agreement*: the probability of drawing the model's token under the same sampling noise, computed exactly over
51,200 held-out tokens at temperatures of 0.88 to 1.02. Those prompts are not the ones behind the hit rates in other
entries, so compare only within this one. The starting score was **0.7979**. There is one seed each, and all runs saw
the same data, so differences of 0.0003 mean little.

![Agreement with each addition to the drafter](plots/residual-correction.png)

The numbers are in [`residual-correction.csv`](plots/residual-correction.csv). The runs used a draft of
`experiments/guessers/hindsights.py`, which keeps the main variants.

**The usual remedies did nothing** (top left). Another optimiser, another loss, larger tables and more attention all
stayed within 0.0006 of the start. A short run from trained weights does understate whatever must be learnt from
nothing, such as a table or a second attention.

**Looking up earlier final states was the first thing that moved** (top right), to 0.8016. The next thought was to look
up, not the true state, but how far the drafter had been from it. That gave 0.8104 at the same cost.

**The details hardly matter** (bottom). Wider keys, more heads and cleverer update rules all fall within about 0.002 of
the plain version. We kept the simplest that reached 0.8110, in which each draft sets how sharply it attends and how
good a match must be, and recent rows count for more. One variant is a warning: if three rows in ten have no stored
error, the score drops to 0.8078.

## On a ring

That warning applies, because a ring does not run the drafter on every row. It skips those whose n-gram match is already
sure. With the real model and drafter in [virtual time](README.md#the-setup-behind-the-figures), 76% of the output rows
ended with an error stored, 22% were never drafted from, and 2% lost their feedback
(`experiments/guessers/on_a_ring.py`: 300 streams of a `steady` made for tuning, on `harbourline`). Our recorded traces
assume 100%, so they flatter a little.

| one run each | hit rate, held out | median stream, tokens a second | all streams together | one stream alone (10 requests) |
|---|---|---|---|---|
| before | 0.758 | 14.52 | 2,501 | 26.8 |
| with residual correction | 0.775 | 14.81 | 2,566 | 28.9 |

That is 2%, where the hit rate alone promised 4%. The drafter costs more, a ring stores fewer errors, and the last
stage's drafter became a little worse; we have not told these apart. Of the 0.017 gained, 0.012 came within minutes of
adding the correction, and the rest from half an hour more of training on 12 cores.

## Wrong guesses, and what is left

- We expected the gain to come from a better optimiser or larger tables. Neither moved the score.
- We had concluded that feedback from the last stage is worth little (0.007). That was true of the final state, but not
  of its difference from the prediction.
- A prompt's rows have no errors, since nothing is drafted from them. Running the drafter on a prompt's last 256 rows,
  only to learn from them, gave 0.773 against 0.770. It would add about 5% to the first stage's work and delay the first
  token, so the ring does not do it.
- We have not measured what a trained correction alone gives a real model. Added untrained to SmolLM2's drafter, with
  random keys, it did harm (0.726 against 0.739).
