# Splitting layers by what the ends really cost

**The planner now counts a ring's ends by a small model of costs, which is within a sixth of the clock for the output matrix on three shapes and three types.**
It had counted them at a third of that. SmolLM2-1.7B with its sibling goes from 6/6/6/6 layers to 5/7/6/6, and the 135M from 5/9/9/7 to 6/10/9/5, both in Q8_0. The toy keeps two a stage.

**The problem.** Profiles of real rings showed the first stage over 90% busy while it drafted, and the middle ones 60%. Without drafts the last was the
bottleneck: the 135M's output matrix took as long as 5.6 to 7.5 layers, and was counted as 2. Since drafting may slow no stage by over 5%
([F1](bugs/f1-lopsided-split.md)), that error also kept layers from leaving the first stage. The 1.7B's slowest stage was thought to cost 6.4 layers, so a stage of 7 was ruled out. It costs 7.0.

## The model

`backend/work.py` counts in the time of one quantized weight. A float weight is 4, an `int8` one 0.6, a byte of KV cache is 8 at a context of 300, and a logit's draw is 64.
The planner takes 0.8 of the ends' cost, since a prompt's rows meet neither; a ring of 300 chats spent 4.8 layers' time in the sampler, which is 0.8 of 5.9.

This is the output matrix and the sampler, in layers, on one thread of a busy Xeon (Ice Lake, VNNI), by `python -m experiments.end_costs`.

| | µs a row in a layer | measured | counted before | now |
|---|---|---|---|---|
| SmolLM2-135M, Q8_0, 48 rows twice; 8 rows | 61, 88; 152 | 5.9, 5.0; 5.2 | 2.0 | 5.8 |
| The same in bfloat16 | 212 | 6.8 | 2.0 | 7.2 |
| The same in `int8`, twice | 72, 74 | 5.0, 4.8 | 2.0 | 5.0 |
| 360M, Q8_0 | 174 | 3.7 | 1.2 | 3.9 |
| 1.7B, Q8_0, 48 rows; 8 rows | 970; 1,266 | 1.13; 1.24 | 0.37 | 1.19 |

Three constants were fitted to these runs. `int8`'s came from its products' speed, so only that line is a forecast. No K-quant, mixture of experts or other processor was timed, and no real ring was.

## A wrong guess: only the slowest stage matters

We first gave the 1.7B 4/7/7/6, whose slowest stage is within 1% of 6/6/6/6's. In virtual time (`experiments/siblings/sustained.py`, `int8`) that raised the gain at 64 chats from 1.94 to 2.16.
But at 300 it made 0.95 of the even split with no drafts, and 0.93 with them, against 0.98. Rows queue at each of three stages that are at the limit.
So the 4-norm of the stages' times may now rise by 2% at most. It rose by 3.9% for 4/7/7/6, and rises by 1.4% for 5/7/6/6.

## What was not chosen

- **Timing the ends as a worker starts.** Like machines would get different splits, so spares would hold the wrong layers, and a distilled drafter would read the wrong state.
- **Moving layers as the load changes.** A move costs a stage its KV cache. At a context of 30 the 135M's output is 8.8 layers, and at 8,000 it should be under one; the split suits neither.

## A named draft model

A draft model got only the memory that a cache of 65,536 tokens left. Two workers of 8 GB hold 56,000 of the 1.7B, so the sibling that the operator had named was dropped, and start-up
advised distilling. It now comes before all but the least cache, of 8,192 tokens: those workers keep it, and hold 43,000.
We did not make it a condition of serving, since a ring that has lost a machine should come back without it sooner than not at all. Start-up and `relay status` then say why it was passed over.

## Machines that waited

With a sibling, twelve machines in four cities formed one ring of five, and seven waited: the drafting machine took what a second ring needed, and a twin would need two in that city.
A ring now takes one only where its spares could not be a twin. In virtual time twins gained 56%, and a fifth machine 6%.

Sixteen machines formed three rings and four spares. They now form two pairs of twins, if the rings are alike. With twelve, the four spares stay, since a third ring would leave one without partners.
