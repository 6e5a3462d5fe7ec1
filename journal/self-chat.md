# A drafter learns from the model's chats with itself

**`relay distill` now has a chat model write both sides of its conversations,** with tool calls and their results among them. On questions that it never saw, SmolLM2-135M's drafter
went from **0.31 to 0.48** on chat and from 0.51 to 0.66 on code, in 20 minutes on four busy cores. A draft takes half as long. On eight cores it [hits 0.51](#eight-cores-and-a-3b).

**The problem.** It learned from continuations of Python's library, and reported 0.70 on more of the same. On chat it hit 0.31, where retrieval hits 0.23.

## The texts

A chat model that continues an empty user's turn asks what its training set asked, so no tenant's text is needed. The template is probed through the front's own rewording, and so
a chat reads as a served one does. Of the texts, 82% are such chats, 8% have tools from a short list of everyday ones, and 10% are about the corpus. The user's turns are not studied, since a ring never drafts in them.

Sampling now uses `int8` weights and cache, however the model is served. It had used the stored bfloat16, whose layer takes 3.5 times as long as Q8_0's.

## The run

`relay distill --minutes 20 --cores 4`, on a Xeon (Ice Lake, VNNI) whose other cores were full. Tests and compiling took a sixth of those four, so it had **68 core-minutes** of the 160 that eight cores give.
It sampled 1.2 million tokens in 65% of the time, and fitted one block after 8 layers.

The first three columns are first choices along 100 answers at temperature 0.7, to the questions in `experiments/siblings/` and requests to edit a function. None was trained on.

| | chat | code | edits | its own report |
|---|---|---|---|---|
| Retrieval | 0.230 | 0.416 | 0.692 | 0.31 |
| 0.6's drafter, 30 core-minutes, after 5 layers | 0.31 | 0.51 | | 0.70 |
| **This one** | **0.479** | **0.663** | 0.790 | 0.55: chats 0.53, tool calls 0.64 |
| The same file, served after 6 layers; after 4 | 0.438; 0.397 | 0.605; 0.532 | 0.762; 0.723 | |
| A prototype with two blocks, 790,000 tokens of chats, 49 core-minutes; 67 | 0.48; 0.50 | 0.64; 0.67 | | |

Its own "chats" include questions about code, and lie between our chat and code. It judges only first answers, since a small model's later ones repeat it.
A drafter loses much on another split, so `relay distill` now takes the `--quantize` and `--kv-cache-dtype` that move the split.

## Training and size

Each is one run of 140 to 150 s on one core, on 200,000 tokens, after 7 layers. The load moved the count of steps by a tenth, so 0.005 means little.

| change | chat | | change | chat |
|---|---|---|---|---|
| 0.6's trainer, two blocks, 4 examples a step | 0.377 | | Muon by blocks of 192 rows | **0.390** |
| Twenty times the cross-entropy | 0.343 | | That, with a fifth of the cross-entropy | 0.376 |
| That, by blocks | 0.368 | | or with a loss on the state itself | 0.383 |
| and with three times the rates | 0.382 | | or with 0.3 of the tables' rate | 0.394 |
| or with MLPs of half the width | 0.368 | | or with a momentum of 0.85 | 0.399 |
| or with one block | 0.386 | | One block, blocks of 96 rows, 2 examples a step | 0.416 |
| or with 2 examples a step | 0.374 | | That, with the momentum; and twice the rates | 0.421; 0.421 |

We had expected more cross-entropy, or EAGLE's loss on the state, to help when data is scarce. Both did harm.
Muon by blocks matters most for a wide model: whole matrices of the 1.7B's drafter took most of a step of 40 s.

**One block wins a short run, and probably loses a long one.** The prototype's two blocks beat our run by 0.02 in the same time, though its texts and trainer differed too. So the recipe takes
two only where there is a core-second for each 400 weights: from 220 core-minutes for the 135M. It also samples for 60% of the time now.

## The cost of a draft

`python -m experiments.end_costs`, in the 135M's layers of Q8_0, for 48 rows on one thread.

| | the pass | the readout | in all | charged |
|---|---|---|---|---|
| 0.6: two blocks in Q8_0, 16,384 tokens | 2.1 | 1.5 | 3.6 | 1.1 |
| One block in `int8`, 8,192 tokens | 1.1 | 0.7 | **1.8** | 1.2 |

A list of 4,096 tokens hit 0.476 against 0.479, since a rare token that can be foreseen is prompt lookup's hint. We kept 8,192 for larger vocabularies, and for many tenants' hints.
By its weights and bytes alone a draft would be 1.2 layers, so it runs at two thirds of that bound. The rest is in norms, tables and the correction.

## The 1.7B

`--minutes 8.5 --cores 3` sampled only 30,000 tokens. Its drafter hit 0.36 on 1,262 tokens of its own unseen chats, and retrieval 0.21. By the planner's model a draft costs a third of a layer, where the
sibling, which hits 0.67, costs three. Which is faster on a ring was not measured, and SmolLM3-3B was not distilled.

That run's batches held 7 to 16 samples, so each step went on reading 1.7 GB of weights, and a slow batch made the next one small. The first batch is now full if there is time for one, and later ones do not shrink.

## Eight cores, and a 3B

`relay distill --minutes 20` on 8 cores of a Zen 4, of which up to 17% was stolen, sampled 1.8 million tokens and took 21.2 minutes. The recipe then chose two blocks.
One block was afterwards trained on the same samples, for the same share of the time. Each is one run, on the 100 answers above.

| | chat | code | edits |
|---|---|---|---|
| two blocks | 0.506 | 0.696 | 0.813 |
| **one block** | **0.513** | 0.700 | 0.807 |

So two blocks had not yet overtaken one, and a draft costs more with them. The command now takes one at this length. Whether two ever win has not been shown.

What most texts of a batch begin with is now run once. That is a third of the rows of a sample of SmolLM3-3B's, and the gain was not timed alone.
In 18 minutes on two cores of a busy Xeon (Ice Lake), the 3B wrote 46,900 tokens. Its drafter hit **0.34** on 1,379 tokens of its own unseen chats, and retrieval 0.14. It reached 0.58 on what it studied, so it lacks samples.
Its gain on a ring is not known: our one attempt shared three cores with tests, and we stopped it.

## What is left

Sampling is bound by reading the KV cache.
