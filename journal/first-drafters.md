# The guess heads

*This tells of the two drafters of commit 9fe4d89, where its scripts run. [One cheaper drafter](cheaper-drafter.md) has replaced them.*

## The problem

Each wrong guess costs a trip, so a stream with hit rate `p` cannot pass `1/(1-p)` tokens a trip. On `steady`
the n-gram index is right 0.44 of the time, and a prototype with one extra layer on the first stage's output
0.63. The heads may hold 15% of the model's weights, and are charged for those that they run, on the ring's
busiest stage. We reckoned that half a layer more must buy 0.03 of hit rate.

## What we ship

- **The early head** is an MLP, gated attention and a wider MLP, read out through the model's own output
  matrix. It takes the n-gram hint as an input and as a learned boost. Its memory is one plane of the cache;
  half of each key comes from the row's *parent*, and the tail's final state is added on later (128 bytes a row).
- **[Hindsight](residual-correction.md)** corrects each guess by the errors of earlier ones in the same request (a second plane, and 128 bytes more).
- **The loss** is the chance of drawing the model's token under the same noise, with a little cross-entropy.
- **The late head** is one MLP on the final state and the token drawn from it.
- **Chances** come from a network of 3,000 weights, which sees the best six tokens under the request's noise
  and cut-offs, and shares the chance between them and "none". It is fitted last, on held-out samples.

Hit rates of the served heads (`experiments/guessers/hit_rates.py`: 511 tokens a request, with feedback as late
as on a ring). The workloads were used for this table only, once for each pair of heads, after it had been chosen.
*Before* is the first pair that we shipped, which had no hindsight.

| text | requests | n-gram | early, before | early | it said | its second choice | its third | late |
|---|---|---|---|---|---|---|---|---|
| `steady` | 300 | 0.441 | 0.771 | **0.790** | 0.786 | 0.104 | 0.039 | 0.374 |
| `storm` | 80 | 0.674 | 0.877 | 0.907 | 0.915 | 0.055 | 0.016 | 0.746 |
| `starve` | 80 | 0.463 | 0.803 | 0.809 | 0.812 | 0.094 | 0.037 | 0.421 |
| `repetitive` (loops) | 80 | 0.966 | 0.983 | 0.984 | 0.984 | 0.010 | 0.002 | 0.371 |
| held out, temperature 0.9 to 1 | 120 | 0.412 | 0.758 | 0.775 | 0.772 | 0.111 | 0.041 | 0.372 |
| the same, with no feedback | 120 | 0.412 | 0.742 | 0.742 | 0.761 | 0.116 | 0.047 | 0.372 |
| held out, prompts of 6,000 to 7,500 | 6 | 0.484 | 0.772 | 0.795 | 0.790 | 0.098 | 0.033 | 0.415 |
| held out, temperature 2 | 20 | 0.006 | 0.677 | 0.692 | 0.681 | 0.163 | 0.061 | 0.520 |
| held out, greedy (loops) | 20 | 0.983 | 0.984 | 0.990 | 0.989 | 0.006 | 0.001 | 0.329 |

Requests that fall into loops lift the mean: **the median request of `steady` gets 0.755** (0.738 before). There, within each
tenth of the range of chances, what the early head says is off by 0.004 on average. The late head gave up a quarter of its MLP,
and fell from 0.387 to 0.372 on held-out text.

The first pair was trained for 36 minutes by 17 processes on a 32-core machine that others kept overloaded: 11,367 steps
over 18 million tokens of the model's own writing, from a throwaway bfloat16 decoder. Hindsight was then added to it by hand, and it was trained
as by `relay distill --resume`: 2 minutes by 6 processes, then 30 by 12 on a busy machine (17,095 steps), over 10 million fresh tokens.
We have not run the present recipe from random weights for that long.

## What was tried

These rounds chose the first pair. Later ones, with optimisers, losses and tables, are under [hindsight](residual-correction.md).
Each run had one core of a busy machine and steps of 2,048 tokens, and was scored on 51,200 held-out tokens at
temperatures of 0.9 to 1. There is one seed each, so differences under about 0.003 mean nothing. *Share* is the
part of one layer's weights that a guess runs. The runs used a draft of `experiments/guessers/variants.py`. That
file keeps the variants that need code of their own, except for other layouts of the memory and of the feedback.

**First round**, 1,200 steps. The base is attention and an MLP of 256, with hint, feedback and cross-entropy.

| change | share | hit rate | | change | share | hit rate |
|---|---|---|---|---|---|---|
| base | 0.67 | 0.675 | | one key head from the parent row | 0.67 | 0.691 |
| no attention | 0.67 | 0.586 | | total variation as the loss | 0.67 | 0.691 |
| no hint | 0.67 | 0.631 | | half the MLP before attention | 0.67 | 0.686 |
| no feedback | 0.67 | 0.674 | | one key head of 64, not two of 32 | 0.67 | 0.685 |
| MLP of 128 | 0.42 | 0.668 | | four key heads of 16 | 0.67 | 0.673 |
| MLP of 512 | 1.17 | 0.687 | | a gate on each head | 0.67 | 0.681 |
| two blocks | 0.84 | 0.686 | | token table of 24 | 0.68 | 0.682 |
| eight query heads | 0.84 | 0.680 | | hashed bigram table | 0.68 | 0.681 |
| squared ReLU | 0.67 | 0.674 | | half the rate; twice | 0.67 | 0.680; 0.650 |
| a matrix for the hint | 0.75 | 0.672 | | rotate only half of a head | 0.67 | 0.678 |

**Second round**, 1,200 steps. The parent's key, the loss, the split MLP, the gate and the lower rate together
gave 0.703. A pointer, which boosts tokens by the attention on their earlier occurrences, gave 0.700 to 0.704
in its variants. Boosts from counts of followers gave 0.706, and 0.629 with no attention at all.

**Third round**, 2,800 steps, from that base, with the two key heads joined under one softmax.

| change | share | hit rate | | change | share | hit rate |
|---|---|---|---|---|---|---|
| base | 0.68 | 0.727 | | MLPs of 64 and 64 | 0.43 | 0.713 |
| key heads not joined | 0.68 | 0.727 | | MLPs of 128 and 256 | 0.93 | 0.736 |
| no feedback | 0.68 | 0.720 | | MLPs of 256 and 128 | 0.93 | 0.733 |
| feedback through an MLP | 0.68 | 0.726 | | attention twice | 0.84 | 0.735 |
| token table of 24 | 0.69 | 0.731 | | that, with a plane for each | 0.84 | 0.738 |
| token and bigram tables | 0.69 | 0.731 | | two planes of memory | 0.68 | 0.732 |
| counts of followers | 0.68 | 0.730 | | less cross-entropy | 0.68 | 0.726 |

We chose MLPs of 96 and 256, a share of 0.88. At these short lengths that is a little past the break-even, on
the guess that longer training favours width; we did not check it. The token table takes the spare weights.
Attention twice is slightly better for its share, but reading the memory is what takes real time, and it would
double that. Two planes double the cost of every prompt row.

## Wrong guesses

- We expected feedback to be the large gain, as it is for EAGLE. It is worth 0.007 against a head trained
  without it, and the first head lost 0.016 when it was withheld. The latest rows never have it. (Hindsight has since doubled that.)
- We expected much of a pointer. The hint and the parent's key had already taken what copying has to give.
- Joining the key heads looked worth 0.007 after 1,200 steps and was worth nothing after 2,800, except at a
  context of 6,000 (0.760 against 0.752). It stays for that, and halves the softmaxes.
- Skipping values of negligible weight left our attention at 70 us a row, against the model's kernel's 48.
  Sharing each read between two queries, with prefetching, brought the two level.

## A correction from a middle stage

Small heads after layers 4 and 6 had 1,500 steps, with no hint or feedback, and guessed the same held-out tokens
under the same noise as the first early head (0.758). Longer training would raise them.

| after layer | share | hit rate | right, when early is wrong | differs, when early is right | when they differ: it is right, early is |
|---|---|---|---|---|---|
| 4, an MLP | 0.26 | 0.528 | 0.22 | 0.37 | 0.12, 0.62 |
| 4, with attention | 0.43 | 0.727 | 0.30 | 0.14 | 0.29, 0.41 |
| 6, an MLP | 0.26 | 0.756 | 0.42 | 0.14 | 0.36, 0.37 |
| 6, with attention | 0.43 | 0.808 | 0.47 | 0.09 | 0.48, 0.27 |

The early head's own second choice is right in 0.47 of its misses. That equals the best of these, is known
before the row leaves the first city, and takes no more weights.

## A real model

SmolLM2-135M-Instruct, with the recipe as it was before hindsight: 8 of its 30 layers before the early head, 6.4 million weights (4.8%).
Six busy cores wrote 0.9 million tokens in 43 minutes and trained for 19. Each line is 16 HumanEval problems in
the chat template, up to the end of the turn. Nothing was trained on them.

| request | tokens | n-gram | early | it said | its second choice | late |
|---|---|---|---|---|---|---|
| complete a function, temperature 0.8 | 2,372 | 0.51 | 0.74 | 0.77 | 0.10 | 0.54 |
| the same, greedy | 2,866 | 0.64 | 0.83 | 0.86 | 0.08 | 0.53 |
| rename a function, greedy | 2,344 | 0.73 | 0.85 | 0.89 | 0.07 | 0.54 |

On its own held-out samples, at all temperatures, the early head gets 0.67. It is short of data (its overlap with
the model on the text that it studied reached 0.79), and overconfident on HumanEval by 0.035.

## What is left

- A guess takes 33 us on one thread, half of it for the vocabulary: see [its real time](first-stage-cpu.md).
- The late head gets no hint, so it cannot copy. Taking it or the n-gram index, whichever is surer, gives 0.57.
