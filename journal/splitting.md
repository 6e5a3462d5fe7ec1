# Which layers each stage takes

**The problem.** The planner counted layers and nothing else. It left out the embedding and the output matrix, which are
a sixth of an 8B model's file and two thirds of Gemma 3 270M's. It said nothing when a model did not fit, and gave the
first stage as many layers as the rest, though that stage also drafts and schedules. A spare loaded its layers only once
a stage had died: 30 s for an 8B.

**The choice.** One search tries every way of cutting the layers into ranges (`control/planner/sizing.py`). It prefers
first the split that exceeds the workers' memory by the least, then one whose first stage has the layers that a
distilled drafter was fitted to, then one that costs a full ring nothing, and then the one whose slowest stage is
quickest. Nothing in it is measured. So the same search that finds a split says by how much a model does not fit. Spares
load their city's layers at once.

## What each stage is charged

| | memory | work, in layers |
|---|---|---|
| every stage | each layer's own bytes, its KV cache, its saved outputs, 0.4 GB for the process | one a layer |
| the first | the embedding, and the drafter or draft model with its cache | a fifth of an even stage, or the draft model's weights |
| the last | the output matrix | a quarter of its weights over a layer's |

With four equal workers, that gives these numbers of layers:

| model | speculation on | off |
|---|---|---|
| the toy | 2, 2, 2, 2 | the same |
| SmolLM2 135M | 8, 8, 8, 6 | the same |
| Gemma 3 270M | 5, 6, 6, 1 | 6, 6, 5, 1 |
| Llama 8B | 7, 9, 8, 8 | 8, 8, 8, 8 |

The first stage's extra fifth comes from a run in [virtual time](README.md#the-setup-behind-the-figures), in which 17,
21, 21 and 21 of 80 layers took `steady` from 2.79 times off to 3.03. But a full ring sends no drafts, and must still
keep up with one that has speculation off. So layers leave the first stage only while no other stage becomes 5% slower
than the slowest need be. That is why SmolLM2's first stage keeps its eight.

We first charged the whole output matrix, which gave SmolLM2 8, 10, 10, 2. But a prompt's rows never meet it, the last
stage skips wrong drafts, and a layer has attention to pay for besides its weights. With 300 streams arriving, a last
stage of 6 layers took as long as the others did with 8, so the matrix's eight layers' worth counts as two. The price is
paid by a ring that does nothing but decode at full load: an 8B's last stage is then about 15% slower than the slowest
need be, by arithmetic. Gemma's matrix is thirty layers' worth, so its last stage has one layer either way.

## Machines are rated, not timed

Each worker used to time one layer as it started, and the split followed those times if they differed by 30%. On four
virtual machines of one kind that gave 8, 8, 11, 3 and 13, 8, 8, 1 one day, and 8, 9, 8, 5 and 11, 9, 7, 3 the next. A
drafter is fitted to one split, and a stage with 11 layers [made first tokens wait](saturated-stage.md).

Longer timings would not have helped: one of those machines drifted by 70% within a minute, so no moment stands for the
next hour. A worker now reports a *rating* instead: its threads, times a fixed rate for the best instructions that it
has. The same machines always get the same split, and one with twice the cores still gets about twice the layers.
Ratings miss a difference of clock speed or of memory. An operator who knows of one can say so with `--threads`. The
timing survives only as the first guess by which a new ring paces itself.

## What was turned down

- **Handing out layers one at a time to the quickest worker,** as before. It cannot know which layers a worker will end
  up with, and in a quantized file they differ in size. The full search is about 6,000 cases for 80 layers, and its
  result is cached.
- **Timing the output matrix on each machine.** A split that follows noise would move the first range from one start to
  the next, and a distilled drafter is fitted to that range.
- **Loading every range on every spare.** A machine that joins would then fetch the whole model. With one stage in a
  city its spare always has the right layers. With several, the city's spares share them out, and the planner prefers
  one that has them.
