# Distilling a model that needs splitting

**The problem.** `relay distill` trains a drafter on the served model's own output. It loaded the whole model in each of
its processes, though Relay exists for models that fit no one machine. And taking up a new drafter meant restarting
every worker.

**The choice.** One training recipe, with two ways to run the model. On one machine it runs as a chain of stage
processes. With `--url` it is a running cluster, and distilling is just another client of that. Only the first stage
loads a drafter, and it reloads the file when that changes.

## Learning through a cluster

A training sample is two hidden states for each token: the first stage's output, and the final state. We weighed two
ways to get them from a ring.

- **Tap the ring.** The first stage holds both states of every row, prompts included. But every tenant's rows pass the
  same tap, so a flag would be all that kept them apart, and it would take new messages from the first stage to the
  gateway. This was not built.
- **Ask as a client**, which was. A completion may return the final state behind each token, beside its
  log-probabilities. The distiller runs the first stage's layers again itself, which is a quarter of the model. It
  cannot see what it did not send; and it gets failover, fairness and keys from the gateway for nothing.

The price is that a prompt's rows teach nothing. On a GPU that would matter, as prefill is far cheaper than decoding. On
a CPU it is not. We built a reader of plain corpus text, measured one thread of a busy machine, and took it out again:

| ms a token | prefill of 1,024 tokens | decoding, 24 at a time | of which the output matrix and sampling |
|---|---|---|---|
| SmolLM2 135M | 1.7 | 1.3 | 0.3 |
| Gemma 3 270M | 1.5 | 2.1 | 1.2 |

**Both teachers stay.** Starting a local cluster with no delays, in place of the chain of processes, would delete 200 lines. But on
SmolLM2 it gave 125 tokens a second for each core, where the chain gives 264 with the prompts' rows (one run each, on a busy machine),
and samples are what limits the hit rate.

## Large vocabularies

Gemma's output matrix is larger than all its layers. So the drafter scores only the 16,384 tokens that its samples used
most, and each row's n-gram hint, which covers the rare names that a request repeats. Training scores an eighth of
those, drawn by priority sampling so that sums stay unbiased. On the toy, 1,024 tokens of 4,096 learned as much in a
step (0.729 against 0.730), in 0.6 of the time.

## Outlier dimensions

In Gemma's normalised hidden states, one dimension (a *column*) has a size of 23, and the median one 0.06. SmolLM2's and
the toy's are far more even. Below is the drafter's chance of sampling the model's token, on held-out samples, after a
few minutes on two busy cores (one run each; Gemma's on only three samples):

| scale the columns | toy | SmolLM2 | Gemma |
|---|---|---|---|
| not at all | 0.741 | 0.585 | 0.53 |
| all to one size (and for the toy, centred) | 0.734 | 0.574 | 0.60 |
| **only those under 0.35, up to that** | as not at all | as not at all | 0.62 |

We had expected standardising to help everywhere. Our guess at why it does harm: the drafter's features are normed, and
a large column is somewhere to put weight when it is unsure.

## A change of split

The planner gives the first stage the layers that the drafter was fitted to. If memory forbids that, or the file comes
later, the drafter is used anyway. The toy's, fitted after two layers, is right 0.59 of the time after one and 0.62
after three, against 0.74; n-grams are right 0.39. It then overstates its chances by 0.09, which the draft tree corrects
from the verdicts.

## What an 8B would cost

`relay distill --minutes 6 --cores 3` on a Q4_K_M file of Llama 8B's shape, with random weights, so it shows cost and
not a hit rate. The file is 4.9 GB. The four stage processes peaked at 1.6 to 1.8 GB each. They wrote 3,763 tokens in
311 seconds of CPU: **83 ms a token**, in batches too small to be efficient. The drafter has 51 million weights; each
training process peaked at 2.4 GB, and the command itself at 4.0.

So 20 minutes on 32 cores would sample about 250,000 tokens, far too few. Ten million would take **230 core-hours**, or
seven hours of such a machine, and 80 GB of disk. That is why `--url` exists, and why a model with a small sibling
should start with `--draft-model`.

## What twenty minutes gave

Each line is one run of `relay distill --minutes 20`. Hit rates are on held-out samples, whose temperatures run up to 2.

| where | SmolLM2: tokens sampled | hit rate | Gemma: tokens sampled | hit rate |
|---|---|---|---|---|
| six or eight busy cores, with bfloat16 instructions | 930,000 | 0.68 | 1,030,000 | 0.75 |
| through a cluster of four machines, training on 8 such cores | 1,100,000 | 0.69 | | |
| 16 quiet AVX2 cores, before the two mends below | 420,000 | **0.49** | 250,000 | **0.48** |
| 6 busy cores after them, with PyTorch held to AVX2 and single precision | 910,000 | 0.66 | 620,000 | 0.78 |

In the last run, retrieval was right 0.45 and 0.70 of the time on the same samples. A million tokens is too few:
SmolLM2's drafter reached 0.76 on its training text. An earlier run on 222,000 reached 0.63 on held-out text, which is
why sampling went from 42% of the time to 55%. The sizes for real models (two blocks, MLPs of twice the width) and the
learning rates are still first guesses.

**On AVX2 the drafters came out worse than [none](retrieval.md).** We had taken care to train in single precision where
bfloat16 is slow. But PyTorch's Muon optimizer converts to bfloat16 inside, and with PyTorch held to AVX2 its products
took 16 times as long as in single precision. That leaves time for a few dozen steps. We now have a Muon of our own, in
forty lines, tested against PyTorch's. Every earlier run had been on one kind of processor.

**Sampling was slow there too.** Our explanation, which we had no time left on that machine to confirm: 32 copies of the
models each began with a batch of four, so each step was spent reading the weights from memory. The next batch was sized
by the last one's time for a sample, and so stayed small. The first batch is now sized from the model's weights, and
there are only as many copies as have time for 32 samples each. The 8B's cost above is from before that change.
