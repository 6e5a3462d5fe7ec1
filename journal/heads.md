# Drafting with the heads that models ship with

**A model's own MTP head, an EAGLE-3 head and a small sibling all draft through one path, with no training.** They run on
the backend's ordinary layers, and draft the same tokens as llama.cpp's. With a hit rate *planted* at 0.75, a model of
Llama 8B's shape runs over three times as fast as without speculation for one stream: [the
table](benchmark-runs.md#planted-heads) has the ratios, and [another entry](planted-grid.md) every run. No trained head could be had, so none has been run.

**The problem.** With no training, SmolLM2 gained 1.2 to 1.3 times when it answered questions. Distilling lifts that, but
would cost an 8B 230 core-hours. Current models ship with a trained drafter, which Relay could not load. Such a head reads
the model's hidden states, and on one machine those are at hand. Here they are in other cities: EAGLE-3 reads layers on
three stages, and MTP the last.

## How the states come back

A head needs the true states only of *accepted* rows, and deeper drafts run on its own predictions. A reject's verdict is
just when it needs them. The options were weighed on paper, and only the last was built.

| option | why not, or why |
|---|---|
| Each stage adds its share of EAGLE-3's mixing matrix to a second vector in every row | Nothing else in the ring would change. But it doubles every prompt's bytes, and those of requests with speculation off. Every stage needs some of the head's weights, and a head that norms the three states together cannot be split so. |
| Send states with the prompt's rows | A prefix-cache hit or a failover sends no such rows. And 256 rows are 2 MB on the way to the first token. |
| Each stage sends its own to the first, once it learns what was accepted | A middle stage learns that from the next window, a trip too late. |
| **Stages keep the tapped outputs in their pages, and a window asks for them** | Only decode and draft rows carry any, at a byte a number, and only while the drafter is in use. One rule covers a new prompt, a cached one, a failover and a pause in drafting: *ask for whatever is lacking, up to 256 rows back.* |

The first window does not ask for earlier rows, so the first token never waits for them. The head drafts from one row's
context for a trip, and then starts again with 256. The first stage's own tap never travels. `ring/feedback.py` is all of it,
and the distilled drafter's feedback now goes the same way. Retrieval, which never read its feedback, is no longer sent any.

**A drafter sees only the end of a prompt:** 256 tokens for a head, and the first and [up to](#a-sibling-after-a-long-prompt) the last 1,024 for a sibling. Reading
12,000 would cost a 1B sibling as much as a whole stage's share of the prompt. Prompt lookup still searches all of it. A planted
drafter reads two tokens, so it cannot show what this costs. Trained siblings can. These are hit rates after six prompts of
4,000 tokens of code, at temperature 0.8 (`python -m experiments.drafters.lead_in MODEL SIBLING`):

| tokens read | 256 | 512 | **1,024** | 2,048 | all |
|---|---|---|---|---|---|
| SmolLM2, as its own sibling | 0.82 | 0.88 | 0.92 | 0.93 | 1 |
| the toy's sibling, trained mostly on short texts | 0.43 | 0.43 | 0.43 | 0.40 | 0.31 |

The first line overstates the loss, since a real sibling uses a distant token less well than its model does. We had chosen 512, and
moved to 1,024, after which doubling gains 0.01 or loses. For heads the only evidence is [the distilled drafter](cheaper-drafter.md),
which has one layer too: windows of 128, 256 and 1,024 gave it 0.727, 0.727 and 0.728.

**True states wait for a reject.** Using one as it arrives means running the live tree again, a level at a time. Most trees
are rejected within their first trip, so that is done only when the tree is shallow, or 32 states are waiting.

## The readout

A 1B's readout in NumPy cost more than its layers, and Qwen3.6's output matrix is twelve times the weights that its MTP layer
multiplies by. So `backend/shortlist.py` reads out the first 32,768 tokens, and the 4,096 others that were seen most lately.
A fixed list would draft nothing in Chinese, whose tokens come late in Qwen's vocabulary. It uses the sampler's own kernel,
so `top_p` and its like are honoured. Large matrices of floats are rounded to eight bits as they are loaded.

## Several levels in a step

A head needs nothing from the first stage's layers, so it can draft several levels before a step, where retrieval and a
distilled drafter add one level a step. In virtual time, with steps of 11 ms, that was worth 2.5%, and we nearly left it out.
On machines whose steps take 22 ms it is worth more. Tokens a second, with the planted EAGLE-3 head:

| | 1 stream, three runs | 8 streams, one run |
|---|---|---|
| one level a step | 13.4, 12.5, 12.8 | 8.3 |
| **up to four, while the passes cost under 0.7 of a step** | 12.7, 15.6, 14.4 | 8.1 |
| that, at about half the price for a draft row | | 8.7 |

For a mixture of experts it loses, since each of a step's first rows reads experts of its own, and so holds up the root. At a raised
price, one stream of the 35B made 8.1 to 8.6 tokens a second with it and 11.9 to 12.2 without. So we let only dense models draft ahead, and the 35B then missed its target at 32 streams.
There a step takes 100 ms, and a draft that waits for the next is late by 40% of a token's time. **A mixture of experts now drafts one level
ahead.** These are single runs of the 35B with its planted head, on one ring of four machines, in tokens a second:

| | 1 stream | 8 | 32 |
|---|---|---|---|
| off | | | 3.21, 3.31, 3.22 |
| no level ahead | 12.2, 10.8 | 8.2 | 4.17, 4.06, 3.97 |
| that, at 0.55, 1.8 and 2.7 times the price | | | 3.74, 4.31, 3.99 |
| that, priced by what decode rows cost every stage | 13.4, 13.7 | 7.7 | 4.13 |
| **one level ahead** | 13.6, 11.1 | 8.2 | **4.53, 4.33** |
| both | 10.3, 13.7 | 8.2 | 4.21 |

A decode row costs this model nearly twice what a prompt's does, and the price is fitted to both. Pricing by decode rows alone is right
on paper, but did not show through the noise. It is in the commit "Price a draft by what decode rows cost every stage".

A step that carries a prompt never drafts ahead. We left the price alone, on one run's evidence.

## A poor head

A drafter's stated chances were corrected within each request. They are now also corrected across the ring, by depth, since a
head grows worse with each level. The runners-up have their own counts: they used to get whatever the first choice was found
not to deserve, so a head that was always wrong made its second choice look good.

**A drafter that cannot repay a pass rests, and is tried on one row of one stream now and then.** Those trials take 0.5% of the
first stage's time, and only that stream is asked for states. The stream changes every 16 trials: at first it did not, and a
reviewer showed that one long, hard stream then kept the drafter from everyone. There were two rules before this:

| rule | a head that is always wrong, over off, at 1, 8 and 32 streams |
|---|---|
| lower the price at which it runs, in proportion to its hit rate | 0.91, 0.94, 1.00 |
| by the square, and let its record fade over 20 s | 0.99, 0.946, 0.97 |

A record that fades with time forgives a head in every pause. It then reads every stream's text again, and drafts ahead for a trip or
two. The record now fades only with new drafts. In virtual time, at an 8B's costs, a drafter that is right one time in ten went
from 0.95 of off to 0.98 at 32 streams, and one that is always wrong gives 1.00, 1.00 and 0.97 to 0.98.

**Noting is priced.** A drafter that *notes* each row did so at any price below 0.9. One whose noting took a quarter of its stage
gave 0.89 of off in the simulator. Noting is now free to go on while it takes under 3.5% of the ring, as every real drafter's does.
Beyond that, the drafts' profit at the measured hit rate must pay for it. That case is now 0.96 for the median stream and 0.97 in total.

- Holding *every* pass to that profit lost 4 to 8% at a hit rate of 0.75, and up to 30% at 0.3. A draft's computed gain leaves out the
  trip that an averted reject saves.
- Pricing was not enough. The price rests on the ring's tokens a second, which takes a second to rise, and the run takes two. It now
  counts at least one token a trip for each stream.
- A long prompt's chunks were never noted, so retrieval lost any prompt that took a stage over a quarter of a second: about 150
  tokens, for an 8B. They are noted now.

**The first token.** Drafts overtake a long prompt's chunks at every stage, but the price counted only chunks that had yet to leave. It
now counts those in flight too, and no head reads back while there are any.

## A sibling after a long prompt

*Later, [the ledger](ledger.md) took the place of the shares below, and of a head's fixed 256 rows.*

**At a context of 12,000 a sibling gained nothing, and broke the floor. We found three causes, and its hit rate was not among them.** On
[four machines](planted-grid.md) it gave 0.96 of off for one stream and 0.92 for eight. The mends have run only in virtual time and on one busy machine,
so we do not know how much of that miss each cause made. The machine ran a quarter of everything: 8 of the 8B's layers and 4 of the sibling's, on
two cores a stage (`planted --layers`, then `relay up` and `on_over_off --shared-tokens 12000 --new-tokens 64`).

1. **Reading was not priced.** 1,024 rows stop the first stage for over a second, and every stream waits. Eight streams with answers of 64 tokens
   ended before the sibling had read them all.
2. **A gain and a cost had different units.** A draft's gain is counted for each unit of its row's weight, which at 12,000 was measured at 2 to 12. It
   was compared with the drafter's cost, which does not grow with the context. A head is cheap enough to pass anyway.
3. **A step's fixed cost was stuck.** A ring whose first work was a long prompt fitted it to the chunks, at 112 ms where about 20 was true. Only short
   contexts taught the fit, so it stayed there, and a pass of the drafter seemed to cost 126 rows. A step that beats the fit now corrects it.

| on over off, on one machine; hit rate 0.75 | 1 stream | 8 | 32 |
|---|---|---|---|
| before, on a ring that had served short prompts first; one run | 1.81 | 0.97 | |
| 2 mended, and a first try at 1; on a new ring | 1.00 | 1.02 | |
| **all three**, on two new rings | 2.87, 2.84 | 1.83, 1.51 | 1.08, in one run |
| all three, at a hit rate of 0 | 1.00 | 1.02 | |

A sibling now reads for a share of the time that the stream has left. That is judged by `max_tokens`, or by the ring's recent answers if those were
shorter. The share is 1.5%, plus 0.15 times the square of its proven hit rate's margin over the price, which is roughly what drafts save. It reads
16 to 1,024 tokens. These are from virtual time at an 8B's costs, at hit rates of 0, 0.3 and 0.75 (`speed_after_a_long_prompt`, in `test_never_slower.py`):

| streams, and tokens in an answer | 1, 16 | 1, 64 | 8, 16 | 8, 64 | 8, 256 | 32, 64 |
|---|---|---|---|---|---|---|
| always 1,024 | 0.88, 0.97, 1.5 | 0.96, 1.4, 2.5 | 0.76, 0.76, 0.76 | 0.88, 0.88, 0.88 | 0.93, 0.95, 1.2 | 0.91, 0.91, 0.90 |
| 3% of the time, and at least 64 | 0.97, 1.6, 2.6 | 0.98, 1.05, 2.6 | 0.86, 1.1, 1.4 | 0.948, 1.2, 1.8 | 0.96, 1.0, 1.8 | 0.96, 0.88, 1.2 |
| **a share that it earns** | 0.97, 1.7, 2.8 | 0.98, 1.7, 2.6 | **0.92**, 1.2, 1.8 | 0.954, 1.3, 1.9 | 0.96, 1.1, 1.9 | 0.96, 0.99, 1.2 |

One cell still misses: a new ring's first four seconds, with a sibling that is never right. **These drafters lose nothing by reading less, and a trained
one does,** as the table above shows. So they flatter the change, and would have favoured reading nothing; the two constants are a judgement. A head's 256
rows are still unpriced, which may be why the 35B's slowest of 32 streams made 0.86.

## The split

`SpeculationConfig.policy` priced a draft in rows of the *first* stage, so with one layer there it never drafted. It now uses
the slowest stage's. The planner counts a trained drafter at 1.5 runs for each row. If that is half a stage's work, as a
sibling's is, and the first city has a machine beyond its last spare, that machine goes in front with one layer. If a
stage is then lost with no spare left, the ring is formed afresh without it. In virtual
time this took an 8B with a 1B from 2.45 to 3.1 times off at 8 streams. Its speed has not been measured on machines.

Running it showed that it was hardly ever chosen: a ring formed the moment that each city had one worker, before the first city's
others had arrived. With heavy drafting a ring now forms two seconds after the latest arrival. This forms five stages, with one layer on
the first. When that was killed, its spare took over, and all four streams stayed exact:

```sh
relay up --model smollm2.gguf --draft-model copy-of-smollm2.gguf --spares 2 --profile harbourline,layer_step_ms=0,layer_row_us=0
```

## Small trained models, against `0eb620f`

**They first came out slower, by 2 to 12%. The cause was not in drafting.** SmolLM2 ran on four machines of 8 cores, once for each cell, the two
versions in turn. Their attention rounds differently, so their texts differ, and much else changed between them. The drafter was
distilled for four minutes. Figures are the median stream's tokens a second, now and then.

| | 8 questions | code, 8 streams | code, 300 streams |
|---|---|---|---|
| retrieval | 6.96, 7.10 | 11.2, 11.7 | 5.81, 6.03 |
| distilled | 9.58, 10.6 | 13.9, 14.3 | 5.30, 6.04 |

To separate drafting from real time, we ran both versions in virtual time, with the real SmolLM2 and equal modelled costs. The newer was
no slower: 6.51 against 6.22 tokens a second by retrieval and 10.3 against 9.7 distilled, for 48 questions 8 at a time, and 4.1 against
4.0 on a saturated ring. So deleting followers cost nothing.

The toy had lost speed too: `steady` was 2.6 times off, and 2.82 in virtual time. Bisecting on 32 cores drowned in noise, with up to 1.5
tokens a second between equal runs. Changing one thing at a time, in turn, found two causes of 3% each:

| `steady`, tokens a second; off is 5.16 | four runs |
|---|---|
| as it was | 13.21, 13.39, 13.49, 13.38 |
| kernel threads [spin](shared-cores.md) ten times as long before they sleep | 13.76, 13.81, 13.74, 13.79 |
| no pages [written to disk](page-store.md#when-a-page-is-worth-keeping) | 13.84, 13.76, 13.79, 13.88 |

Threads now spin five times as long, and short texts are not written. Both touched SmolLM2 as well, though we did not measure them apart there.
[Measured again](planted-grid.md#smollm2-against-0eb620f), it was still slower on questions and at 300 streams.
Six changes to the budget's constants each moved `steady` by under 0.5% in virtual time, so none was made.

## Planting a hit rate

`experiments/large_models/planted.py` makes the model a random trigram model, with one real attention head to fetch the
previous token. A head can learn that token only from the state that it is given, so fed the row before's it is right 0.05 of the
time. Its error is a setting of its own small file. llama.cpp accepts the same share of its drafts.

Our first 8B measured 0.70 where 0.75 was planted. We blamed the rare tokens, and recalibrated for nothing. The attention head
read its constant from one column, which random layers disturb by 1%; on scores of 2,000 that picked the wrong token in a tenth
of rows. It now averages 64 columns, and measures 0.756 (`python -m experiments.large_models.hit_rates`).

## What was deleted, and what was not

Pruning is gone. It served only the toy, and only because zeros were not charged. The toy has its earlier, dense drafter again:
in virtual time `steady` is 14.95 tokens a second against 5.31 with speculation off, or 2.82 times, where the pruned one gave
2.98. [Its entry](sparse-drafter.md) stays, and its code is at `0eb620f`.

[Followers](followers.md) are gone too. They ranked several n-gram candidates for a row that no drafter had run on, but
retrieval now runs on every row that is worth a branch. For the toy with retrieval, in virtual time, the median stream made 9.97
tokens a second with them and without at 12 streams, and 7.84 against 7.88 at 300.

The distilled drafter shares the heads' feedback, readout and calibration, and [keeps its own network](one-readout.md).
