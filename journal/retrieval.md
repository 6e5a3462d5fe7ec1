# A drafter with no training: rows that look alike vote

**The problem.** A model that nobody has distilled had only [n-gram lookup](followers.md), which asks what followed the
same *token* earlier in the request. With 8 streams SmolLM2 and Gemma 3 270M gained 1.3 to 1.9 times from it, on a busy
machine, against a target of 1.5. Yet the first stage has already computed a hidden state for every row, and that knows
far more than the token does: that this `(` opens a call of a method, say, and that one a tuple.

**The choice.** Compare hidden states (`speculation/drafters/retrieval.py`). Each row is stored as a *sketch*: one bit
for the sign of each dimension of the first stage's output. To draft after a row, each of its last 1,024 ancestors votes
for the token that followed it, with a weight that falls with the number of bits in which their sketches differ, and
with its age. A softmax over the votes, the token's sampling noise and the n-gram match gives the chances. It is the
neural cache of Grave, Joulin and Usunier (2017), on an early layer and in one bit. It has seven constants, shared by
all models, and takes 14 µs a row. It reads only the request's own rows, so it cannot tell one tenant anything of
another.

With 8 streams it gives **2.0 to 3.0 times off on SmolLM2, and 2.4 to 4.2 on Gemma**: [the
table](benchmark-runs.md#a-distilled-drafter) has every run.

## What was compared

Each model wrote 260 tokens after each of 32 prompts of fresh code, at temperature 0.8 and with another seed than the
measured runs. Each design's constants were fitted to both models at once. *Tokens a trip* is the median request's, if
every draft with a 2% chance of being needed could leave at once; a ring gets less.

| rows are compared by | SmolLM2: first right | any of four | tokens a trip | Gemma: first right | any of four | tokens a trip |
|---|---|---|---|---|---|---|
| their tokens alone | 0.563 | 0.731 | 2.95 | 0.663 | 0.816 | 4.03 |
| their normed states | 0.602 | 0.779 | 3.47 | 0.682 | 0.834 | 4.52 |
| states standardised within the request | 0.614 | 0.781 | 3.54 | 0.713 | 0.852 | 5.42 |
| **the states' signs** | **0.626** | 0.779 | 3.49 | **0.718** | 0.847 | 5.48 |
| their tokens, with recycling | 0.564 | 0.764 | 3.19 | 0.662 | 0.835 | 4.41 |
| the signs, with recycling | 0.633 | 0.817 | 3.80 | 0.720 | 0.873 | 5.91 |

`python -m experiments.retrieval models/smollm2.gguf:8 models/gemma.gguf:5` prints this, and the constants. On 20 of
those texts a drafter distilled for twenty minutes is right 0.74 and 0.78 of the time.

- **One bit beats thirty-two.** A few huge dimensions rule any distance between real states, above all Gemma's. Taking
  signs gives every dimension one voice, with no statistics to gather. We had meant it only as a cheap approximation.
- **Recycling lost.** Token Recycling remembers the model's top tokens at each row, and drafts those when the row's
  token comes again. We set out to build it. But a tenant's table starts empty, and it gives half of what the signs do.
  On top of them it adds 8%, for a second kind of feedback and another pass over the logits at the last stage, which is
  Gemma's bottleneck. It is the next thing to try.
- **Adding it to a distilled drafter gives nearly nothing.** Mixing the two drafters' chances moved the hit rate by at
  most 0.007, as did using its best token as the other's hint (without training for that). The network has learned the
  same trick.

## The surprise at 300 streams

It costs a tenth of what the distilled drafter does, and on a full ring the first stage's time is what counts. With 300
streams of SmolLM2 on four machines it made 8.7 tokens a second in one run, against 9.3 to 9.9 distilled and 4.7 to 5.2
off. So distilling pays mainly with few streams. A short distilling can even lose to it, and `relay distill` now prints
both hit rates.

We did not run n-grams alone on the quiet machine, so the table above is the only like-for-like comparison with them.
