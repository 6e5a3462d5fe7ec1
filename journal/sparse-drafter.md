# A deep drafter, pruned

*Pruning has since been [deleted](heads.md#what-was-deleted-and-what-was-not), and the toy's drafter is dense again. The code is at `0eb620f`.*

**The problem.** The [main job](README.md#the-setup-behind-the-figures) had to pass three times speculation off, and was
bound by the drafter's hit rate for its cost. [The last drafter](cheaper-drafter.md) was one dense block, and was full:
more training did nothing, and more weights cost as much speed as they gained. **The choice:** train a network three
times as large, and *prune* it, by removing two thirds of its weights one by one, until it runs no more of them than the
old one did. Its hit rate is 0.023 higher, and in virtual time the main job goes from 2.87 times off to **3.05**.

| the toy's drafter | share of a layer that it runs | hit rate: mean, and median request | tokens a second, and over off | the same, sustained |
|---|---|---|---|---|
| one dense block | 0.46 | 0.741, 0.724 | 15.27, 2.87 | 14.83, 2.78 |
| three pruned blocks | 0.45, and 0.08 for their pattern | **0.764, 0.748** | **16.21, 3.05** | **15.71, 2.94** |

The hit rates are from `python -m experiments.drafters.hit_rates steady`, on 100 requests. The speeds are the median
request's, with the real model and drafter in virtual time (`python -m experiments.drafters.on_a_ring`, one
deterministic run each; sustained is `--streams 900 --concurrency 300`). [The benchmarks](../docs/performance.md) have
real processes. The weights are from one command, from scratch: `relay distill --out FILE --minutes 55 --cores 12`. On
an overloaded machine it sampled 7.4 million tokens in 9 minutes, and trained for 44.

The other workloads' hit rates rose too: `storm` from 0.882 to 0.892, `starve` from 0.781 to 0.790, and `repetitive`
from 0.983 to 0.985 (60 requests each). On `thin` links, which bound the rows, the speed rose by only 1%. Three minutes
of training on four cores already matched the old drafter.

## What it is

An MLP, which we call the *stem*, and then three blocks of attention and an MLP, all 128 wide. The blocks share one set
of keys and values, so a prompt's rows cost no more than before. The tables, the residual correction and the calibration
are of the same kinds as before.

The matrices start with 250,000 weights, and keep 81,920. From a fifth of the way through the training, the least useful
are hidden, quickly at first. Usefulness is a weight's square times the size of its recent gradients, compared across
all the matrices, so the training itself decides where the weights go. A hidden weight goes on learning while it fades,
and may come back, until the last tenth.

**How it is charged.** The rule is that a drafter pays for the weights that it runs, and the kernel
(`speculation/drafters/distilled/kernels/sparse.py`) multiplies only those that were kept, padded to fours. But something must say where they
lie, which takes a bit for each place. We count sixteen of those bits as one weight, against the 15% limit and also in
each step's fixed cost. That is 0.08 of a layer, and costs about 0.7% of speed. This is fair to a CPU, which is all that
Relay runs on. An accelerator's matrix units cannot skip weights that lie anywhere, and there this drafter would cost
1.3 layers by the row, and lose to the old one.

Real models keep their dense drafters. Theirs are limited by samples and training time, and their allowance has room to
spare.

## What was tried

The score is *agreement*: the exact chance of drawing the model's token under the same noise. It is taken over 106,000
tokens written for the project's own `steady`, which chose the design, but on which nothing was trained. Each run had
one core, one seed and steps of 2,048 tokens, so 0.001 means little. Unless its label says otherwise, each runs 84,000
weights of matrices, and all but the first panel's and "one dense block" are pruned to that. All 61 runs and their
script are in the commit "Keep the scratch scripts and every run behind the pruned drafter".

![Agreement of each variant](plots/sparse-drafter.png)

- **More evidence gave nothing** (first panel). The first stage's inner activations are free, but its output already
  says all that a small network can use. Only more network helped.
- **Pruning keeps over half of a larger network's gain**, and its lead grows with training: 0.013 after 1,500 steps and
  0.021 after 4,500.
- **Depth is what pays.** One wide block, pruned, gained 0.005, and three narrow ones 0.013. Beyond three blocks and
  this width it is flat, while the pattern and the real time grow.
- **The number kept is on a flat top, as the dense one's size was.** Keeping 62,000 loses 0.007 for 0.11 of a layer, and
  keeping 120,000 gained 0.0065 for 0.18. The break-even is 0.007 for 0.1.
- **Pruning can run away.** When a unit loses its inputs, its outputs' gradients vanish, and they go too. With twice the
  learning rate, two whole MLPs died so. That may be why it helps to weigh by the gradient's size and not its square.
- **Tables** with codes of 8, 24 or 40, and full rows with what was left, came within 0.0015 of each other.
- **Calibration with more signals** (how much the correction found, its knobs, the hint's length) cut the log-loss from
  0.7605 to 0.7558, and added 0.0008 of hits. We reckon that at 0.5% of speed, and it would have made every real model's
  file obsolete, so it is not in.

Two changes to the recipe came with this one and were not measured apart. It passes over three in four of the samples
that are loops, for any model. And the toy, which never saw a conversation, is no longer prompted with them.

## Real time

On a slower processor the first stage is bound by the drafter's real time, not its modelled cost, and three blocks read
the keys three times. So the whole pass is now one kernel, in which each thread takes up to sixteen rows from start to
finish. Before, threads were woken for three parts of it, and the rest ran on one. The rotary angles now come from a
table, and the readout passes over any sixteen tokens that are all hopeless, which is nearly half of them. The old
weights have the same hit rate with that, and so has SmolLM2's drafter.

| 130 rows, AVX2 code, a busy machine, two runs | one thread | six threads |
|---|---|---|
| one dense block, in many kernels | 4.6 and 5.7 ms | 2.7 and 4.2 ms |
| three pruned blocks, in one | 4.9 and 5.2 ms | 2.1 and 2.3 ms |

The pruned products take about a seventh of that, attention a quarter, and the readout nearly a third. The price is
compiling: the first start takes 36 s over these kernels, against 25.

## Wrong guesses, and what is left

- We expected the gain from information, as [last time](residual-correction.md), and tried pruning beside it as a long
  shot.
- Our first long run spent six minutes on 1.8 million tokens of samples, because each token made five hops between
  starved processes. A tiny model is now sampled in two stages, and the last one draws the token itself.
- The goal of four times off is far away. At this slope it needs a hit rate of about 0.87, which is beyond the 0.81 that
  a small drafter once reached from the output of [six of the eight layers](early-correction.md).
- We do not know whether more samples or more training would help most. The long run read each sample some tens of
  times.
- Not tried: the prompt's final states as memory, structured matrices, pruning the tables, and pruning a real model's
  drafter.
