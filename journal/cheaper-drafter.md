# A cheaper drafter

*The toy's has since become [deep and pruned](sparse-drafter.md). Real models still use this network, with two blocks.*

**The problem.** The first stage was the bottleneck for 300 streams of fresh code ([`steady`](README.md#the-setup-behind-the-figures)), and a third of its time went on the drafter, which ran as many weights as a
whole layer. **The choice:** one drafter in place of [two](first-drafters.md), which runs 0.46 of a layer. It keeps the rest of the weights that our rules allow it (15% of the model's) in
tables that are looked up. It is right less often, and wins only a little: the trade between cost and hit rate turned out to be nearly flat.

| the toy's | share of a layer that it runs | hit rate, mean and median request | real time a row, one busy core |
|---|---|---|---|
| two drafters of 9fe4d89 | 1.01 on the first stage, 0.29 on the last | 0.770, 0.753 | 69 µs |
| this one | 0.46 on the first stage | 0.740, 0.724 | 30 µs |

That is `python -m experiments.drafters.hit_rates steady`: 100 requests of the project's own `steady`, on which nothing was trained.
The times are from one run of each on a busy machine. With the real model and drafter in virtual time
(`experiments/drafters/on_a_ring.py`, 300 streams, one run each), the median stream went from 14.6 tokens a second to **15.1**, and the trip from 224 ms to 210.

## What it is

One block of attention, over a sliding window of 256 rows, and one MLP of 128 with a squared ReLU. Then the
[residual correction](residual-correction.md), whose keys now take no matrix. Each token has a code of 24 in a table, and the 464 most frequent have
a full row and a gate as well. The readout runs in eight bits, and works out the sampling noise only where a cheap bound says that it could matter.

**The last stage's drafter is gone.** On a full ring it was already worth nothing ([budget](draft-budget.md)), and it held a fifth of the weights.
So is the feedback that was added to the attention's memory. What feedback is left needs no weights and skips prompts, so only the first
stage loads a drafter, which is what lets a running ring change it.

## What was tried

The score is *agreement*: the exact chance of drawing the model's token under the same noise, over 51,200 held-out tokens at
temperatures near one. The old drafters score **0.788**. Each run had one core of a busy machine and one seed, so 0.002 means little.
The scripts are in the commit "Keep the scratch scripts behind the drafters that lost".

In virtual time, 0.01 of hit rate is worth 2.6% of `steady`'s speed and 0.1 of a layer costs 1.9%. So **0.1 of a layer must buy 0.007**.

Each run below changes one thing in a base drafter, and trains for 1,200 steps of 2,048 tokens. *Share* is its cost, in layers of the model.

| change | share | agreement | | change | share | agreement |
|---|---|---|---|---|---|---|
| base: window 512, token codes of 40 | 0.495 | 0.729 | | no attention | 0.24 | 0.673 |
| window of 128; 256; 1,024 | 0.495 | 0.727; 0.727; 0.728 | | no residual correction | 0.47 | 0.703 |
| the old network, cut to this size | 0.51 | 0.720 | | heads of 32, not 64 | 0.37 | 0.715 |
| that, without feedback in its memory | 0.51 | 0.726 | | no matrix after attention; nor for values | 0.41; 0.37 | 0.710; 0.703 |
| one MLP in place of two; squared ReLU | 0.495 | 0.729; 0.730 | | recency in place of rotary positions | 0.495 | 0.710 |
| token codes of 8 | 0.47 | 0.711 | | correction keyed with no matrix | 0.47 | 0.730 |
| codes of 16, and a table of bigrams | 0.48 | 0.721 | | MLPs as wide as the old ones | 1.00 | 0.744 |

Attention and the correction are where the hits come from, and neither can be made much smaller. Tables help up to about 200,000 weights.
Where they are applied hardly matters: gates on the state, the queries, the MLP or the output all gave 0.739 to 0.741 after 2,400 steps.

Size against training:

| | share | 2,400 steps | 9,600 steps | about 400 million tokens |
|---|---|---|---|---|
| MLP of 64 | 0.36 | 0.734 | 0.744 | |
| **MLP of 128** | 0.45 | 0.741 | 0.752 | **0.763** |
| MLP of 256 | 0.61 | 0.748 | 0.760 | |
| two blocks | 0.69 | | 0.764 | |

From 64 to 128 pays (0.010 for each 0.1); beyond it does not (0.005). Nothing on this line is more than about 1% from the best.

**Far longer training** stopped paying at about 100 million tokens: 0.752 at 20 million, 0.760 at about 100 and 0.763 at about 400. It is not
overfitting (the gap to held-out text grew by 0.002). A network this small is full. After most of that training a window of 1,024 gave
0.7625 against 0.7617, and on `steady` no more hits for half as much real time again.

**Two levels from one pass.** Run again on a token that the first stage has not seen, with its parent's state instead, the same network scores
0.708, against 0.740 with the state. That surprised us: two whole layers are worth only 0.03. But training for both costs the first level 0.011,
and the second pass costs 0.38 of a layer. A synthetic second level that was free gave a full ring only 2.5%, since rows bound it and levels do not. It was not built.

**A low-rank readout** loses too much, because the toy's logits use all 128 dimensions. Rescoring its best 64 tokens exactly finds the
drafter's own first choice 0.91 of the time at rank 16 and 0.97 at rank 32. Rank 64 finds 0.999, but saves less than eight bits do.
Trimming the toy's vocabulary to its more frequent half keeps only 0.90. Real vocabularies [are trimmed](distilling.md).

**Counts of each candidate in the context**, as more evidence for calibration, gave no hits (0.7727 against 0.7724).

## Wrong guesses

- We expected long training and large tables to win back what the small network lost. Tables and twenty times the training won back 0.03, and left it 0.025 short.
- We first priced 0.01 of hit rate at 1.7%, from mending misses at random. Real misses fall on the hard requests, and the median request is one.
- Standardising each column of the states, as real models seemed to need, cost the toy 0.007.
- Experts were not tried: a step of 130 rows reads them all, so honestly charged they would save only the cost by the row.

## What is left

Where compute is not the bound (a few streams, or `thin` links) the old drafters' higher hit rate was worth more than their cost. Two sizes in one
file, chosen by the price of a row, would have both, but the 15% allowance does not hold two.

The shipped weights came from this recipe's code in two runs, 40 and 12 minutes on up to ten busy cores, over 10 million tokens that
were sampled beforehand. `relay distill --out FILE --minutes 30` is the same from scratch; we have not run it for that long as one command.
