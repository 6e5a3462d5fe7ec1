# The first drafters: what makes a small one accurate

*Superseded: [one cheaper drafter](cheaper-drafter.md) has replaced these two, and keeps most of their ideas. The
scripts named here run at commit 9fe4d89.*

**The problem.** Each wrong draft costs a trip round the ring, so a stream whose drafts are right with probability `p`,
the *hit rate*, cannot pass `1/(1-p)` tokens a trip. On fresh code, looking up n-grams in the request's own text is
right 0.44 of the time. EAGLE does far better by reading the model's final hidden state. But here the final state is
computed in the last city, and reaches the first a trip late. What the first stage has at once is its own output, after
two of the toy's eight layers. A prototype with one extra layer on that output reached 0.63.

By our rules, drafters may hold 15% as many weights as the model, and are charged time for those that they run. They run
on the ring's busiest stage, so we reckoned that each extra half a layer must buy 0.03 of hit rate.

**The choice.** Draft on the first stage, from its own output, with a small attention network that samples under the
request's own Gumbel noise. It reached a hit rate of **0.79**. Attention and the n-gram hint were what mattered; feeding
it the final states, to our surprise, was not.

## What we shipped

- **The first stage's drafter** was an MLP, gated attention and a wider MLP, read out through the model's own output
  matrix. It had one layer of KV cache.
  - Its *hint* was the token that the n-gram index suggested, taken both as an input and as a learned boost to that
    token's logit.
  - Half of each attention key came from the row's *parent*, so that a query could find "what followed a place like this
    one".
  - As *feedback*, each verified row's final state came back from the last stage (128 bytes) and was added to that row's
    cache entry.
- **[Residual correction](residual-correction.md)**, added later, adjusted each draft by the errors of earlier ones in
  the same request.
- **The last stage's drafter** was one MLP on the final state and the token sampled from it.
- **The loss** was the probability of drawing the model's token under the same noise, with a little cross-entropy.
- **Calibration.** [The draft budget](draft-budget.md) needs true probabilities. A network of 3,000 weights saw the best
  six tokens under the request's noise and cut-offs, and shared the probability between them and "none of these". It was
  fitted last, on held-out samples.

## Hit rates

These are from `experiments/guessers/hit_rates.py`, at 511 tokens a request, with feedback arriving as late as it does
on a ring. The [named workloads](README.md#the-setup-behind-the-figures) were used for this table only, once for each
version of the drafters, after it had been chosen.

| text | requests | n-grams | first stage's, before residual correction | **first stage's** | the hit rate that it predicted | its second choice | its third | last stage's |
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

The row for temperature 2 shows what sharing the noise does: n-grams are useless there, and the drafter is still right
two times in three. It is also well calibrated. On `steady`, within each tenth of the range of probabilities, its
predictions are off by 0.004 on average.

Requests that fall into loops lift these means. **The median request of `steady` gets 0.755** (0.738 before residual
correction). The last stage's drafter gave up a quarter of its MLP to make room for that correction, and fell from 0.387
to 0.372 on held-out text.

The first version trained for 36 minutes in 17 processes, on a 32-core machine that other work kept overloaded: 11,367
steps over 18 million tokens of the model's own output, sampled by a throwaway bfloat16 decoder. We added residual
correction to it by hand, and trained on over 10 million fresh tokens, for 2 minutes in 6 processes and then 30 in 12
(17,095 steps, on a busy machine). We never ran the final recipe from random weights for that long.

## What was tried

Each run changed one thing, had one core of a busy machine and steps of 2,048 tokens, and was scored on 51,200 held-out
tokens at temperatures of 0.9 to 1. There is one seed each, so differences under about 0.003 mean nothing. A drafter's
*cost* is the share of one model layer's weights that it runs for a draft.

![The hit rate of each variant, against its round's base](plots/first-drafters.png)

The numbers are in [`first-drafters.csv`](plots/first-drafters.csv). The runs used a draft of
`experiments/guessers/variants.py`, which keeps most of the variants that need code of their own.

**The first round** began from attention and an MLP of 256, with the hint, feedback, and cross-entropy as the loss.
Removing attention lost 0.089, and removing the hint 0.044. Removing feedback lost nothing. The two best additions were
free: taking one key head from the parent row, and training on total variation, which is closer to the hit rate than
cross-entropy is. Each gained 0.016, more than doubling the MLP did.

**The second round** put the winners together (the parent's key, that loss, half of the MLP before attention, a gate on
each head, and half the learning rate), and got 0.703. Then we tried explicit copying. A pointer, which boosts each
token by the attention on its earlier occurrences, gave 0.700 to 0.704. Boosting tokens by how often they had followed
the last few gave 0.706, and 0.629 as a replacement for attention.

**The third round** trained that base for longer, with its two key heads joined under one softmax, and varied its size.
Halving the MLPs lost 0.014, and a quarter of a layer more bought 0.006 to 0.009.

We chose MLPs of 96 and 256, at a cost of 0.88 of a layer, and spent the spare weights on a table of token embeddings.
After such short training that is a little larger than pays. We guessed that longer training would favour width, and did
not check. Attending twice was slightly better for its cost, but reading the KV cache is what takes real time, and that
would double. A second layer of KV cache would double the cost of every prompt row.

## Wrong guesses

- We expected feedback of the final state to be the large gain, as it is for EAGLE. It was worth 0.007 against a drafter
  trained without it, and our first version lost 0.016 when it was withheld. The latest rows, which matter most, never
  have it. [Using it differently](residual-correction.md) later doubled its worth.
- We expected much of a pointer. The hint and the parent's key had already taken what copying has to give.
- Joining the key heads looked worth 0.007 after 1,200 steps. After 2,800 it was worth nothing, except at a context of
  6,000 (0.760 against 0.752). We kept it for that, and because it halves the softmaxes.
- Skipping attention values of negligible weight left our attention at 70 µs a row, against 48 for the model's own
  kernel. What closed the gap was sharing each read between two queries, with prefetching.

## On a real model

We fitted the same recipe, before residual correction, to SmolLM2-135M-Instruct. The drafter read the output of 8 of its
30 layers, and had 6.4 million weights (4.8% of the model's). Six busy cores sampled 0.9 million tokens in 43 minutes,
and trained for 19. Each row is 16 HumanEval problems in the chat template, up to the end of the turn. Nothing was
trained on them.

| request | tokens | n-grams | first stage's drafter | the hit rate that it predicted | its second choice | last stage's |
|---|---|---|---|---|---|---|
| complete a function, temperature 0.8 | 2,372 | 0.51 | 0.74 | 0.77 | 0.10 | 0.54 |
| the same, greedy | 2,866 | 0.64 | 0.83 | 0.86 | 0.08 | 0.53 |
| rename a function, greedy | 2,344 | 0.73 | 0.85 | 0.89 | 0.07 | 0.54 |

So the recipe carries over, but it was short of data. On its own held-out samples, at all temperatures, the drafter got
0.67, while its overlap with the model on its training text reached 0.79. It was also overconfident on HumanEval, by
0.035.

## What was left

- A draft took 33 µs on one thread, half of it for the vocabulary: see [the first stage's CPU
  time](first-stage-cpu.md#the-drafters-forward-pass).
- The last stage's drafter got no hint, so it could not copy. Taking its draft or the n-gram index's, whichever was
  surer, gave 0.57.
