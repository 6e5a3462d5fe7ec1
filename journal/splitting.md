# Which layers each stage takes

**The problem.** The planner counted layers and nothing else. It left out the embedding and the output matrix, which are
a sixth of an 8B model's file and two thirds of Gemma 3 270M's. It said nothing when a model did not fit, and gave the first stage as many layers
as the rest, though that stage also drafts and schedules. A spare loaded its layers only once a stage had died: 30 s for an 8B.

**The choice.** One search tries every way of cutting the layers into ranges (`control/planner/sizing.py`). It prefers first the split that exceeds the workers' memory by the least, then one whose first stage has the layers that a distilled drafter was fitted to, and then the one whose slowest stage is quickest.
So the same search that finds a split says by how much a model does not fit. Spares load their city's layers at once.

## What each stage is charged

| | memory | work, in layers |
|---|---|---|
| every stage | each layer's own bytes, its KV cache, its saved outputs, 0.4 GB for the process | one a layer |
| the first | the embedding, and the drafter or draft model with its cache | a fifth of an even stage, or the draft model's weights |
| the last | the output matrix | its weights over a layer's |

With four equal workers, that gives these numbers of layers:

| model | speculation on | off |
|---|---|---|
| the toy | 2, 2, 2, 2 | the same |
| SmolLM2 135M | 8, 10, 10, 2 | 10, 9, 9, 2 |
| Gemma 3 270M | 5, 6, 6, 1 | 6, 6, 5, 1 |
| Llama 8B | 7, 9, 9, 7 | 9, 9, 8, 6 |

The first stage's extra fifth comes from a run in [virtual time](README.md#the-setup-behind-the-figures), in which 17, 21, 21 and 21 of 80 layers took `steady` from 2.79 times off to 3.03.
The rest is arithmetic on weights, and was not tuned by measurement. Gemma's output matrix is thirty layers' worth, so its last stage is the
slowest whatever the split.

## What was turned down

- **Handing out layers one at a time to the quickest worker,** as before. It cannot know which layers a worker will end up with, and
  in a quantized file they differ in size. The full search is about 6,000 cases for 80 layers, and its result is cached.
- **Timing the output matrix on each machine.** A split that follows noise would move the first range from one start to the next,
  and a distilled drafter is fitted to that range.
- **Loading every range on every spare.** A machine that joins would then fetch the whole model. With one stage in a city its spare always has
  the right layers. With several, the city's spares share them out, and the planner prefers one that has them.
