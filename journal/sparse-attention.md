# Sparse attention

*This was never released. Its code is [in a patch](unreleased-features.md).*

**A row's chosen slots are gathered into a short sequence, and the ordinary kernel attends to that.** After 131,072 tokens, a row of DeepSeek V3.2's shape then takes
a 26th of the time of dense attention, and its KV cache takes 56% of the memory. At 2,048 tokens, where nothing is left out, attention is 30 to 80% slower than dense. No trained weights were to be had.

## The problem

DeepSeek V3.2 and GLM-5 were refused. Their indexer scores every earlier row, and attention sees only the best 2,048. A choice is a step function, so one bit of a score
can change a token. It must not depend on the batch, the tree's layout, the split, the threads or the processor. Ties are real, too: a score is a sum of ReLUs, and may be exactly zero.

## The choice of keys

- **Scores are exact integers, added in the order of the heads.** Queries and keys are rotated and rounded to 8 bits, as [the 8-bit cache's](int8-kv-cache.md) are, whatever the cache's type.
  DeepSeek's own code rounds both to FP8, which is coarser. A narrow model keeps floats, so that tests can hold it to `transformers` within 0.001.
- **A tile ranks slots where they lie,** a page to a vector. A branch's ranks are then moved into the order of positions, as attention's scores are.
- **The threshold is found by bisection** over the ranks, which are the scores' bits as ordered integers. Each pass is one comparison a vector. Of those at the threshold, the earlier win.
- **A score that is not finite makes the row a NaN.** Otherwise a damaged key would only change a choice, and [the guard](../docs/guarantees.md#bad-hardware-and-hostile-callers) would never see it.

## Attention over them

| option | |
|---|---|
| Mask the dense kernel's scores | It saves nothing. |
| A second kernel, for scattered slots | Three types on three kinds of processor, written twice. Not built. |
| Gather from the usual pages | A key lies dimension by dimension, so one slot touches all 18 KB of its page: 42 MB for a row. Not built. |
| **Keep each slot's bytes together, and gather** | 2.4 MB for a row. The values are the start of the key, so they are kept once, on the key's scale. |

Every row takes that one path, even one whose context is chosen whole.

| ms for a row of a step of 16, sparse and dense | 2,048 tokens | 32,768 | 131,072 |
|---|---|---|---|
| DeepSeek V3.2, two threads | 3.9, 2.7 | 4.8, 48 | 7.6, 201 |
| The same, one thread | 8.8, 6.1 | 8.9, 94 | 15, 391 |
| With the 8-bit cache, one thread | 4.0, 3.0 | 6.2, 61 | 9.9, 196 |
| GLM-5, one thread | 4.5, 2.5 | 6.4, 56 | 9.3, 209 |

These are one layer's, by `python -m experiments.sparse_attention`, on a busy Ice Lake Xeon at 2.8 GHz. Each is the median of five steps, sparse and dense in turn.

One thread could rank 131,072 slots for DeepSeek in 3.0 ms, and takes about 6.3 with the choosing. It could attend to 2,048 in 1.6 ms, and takes 8.8. Of those, 6.1 are the dense kernel's own.
**We guessed that gathering would add a tenth, and it adds 30 to 80%.** The likely cause is that the gathered pages take 4.7 MB, and so leave the core's cache twice, and that rows no
longer share their reads. Gathering one segment at a time, inside attention's tasks, is the next thing to try.

## Layers that share a choice

In GLM-5.2, three layers of four use the choice of the last layer with an indexer. Sending it between stages would add 8 KB to a row of 12 KB, on the wire and in each
stage's cache. Instead **no stage begins at such a layer** (`Config.joined_layers`), and the planner searches only the other cuts. That leaves 21 places in 78 layers, so a ring is less even:
four stages take 18, 20, 20 and 20 layers, which is as good as any split, but the slowest of eight takes 12, where 10 would do. A chunk that pauses between layers keeps its choice with it.

## Prices

The scheduler prices a row by its slots past 2,048, which is just where these models stop attending to more. A worker's first estimate of that slope is now the indexer's alone
(`footprint.attended_slots`), and `relay plan` uses the same function. The meter then fits it, as for any model.

## What was checked

`transformers` and llama.cpp agree with both families on 200 tokens, of which 23 are chosen, with shared choices in GLM's. One key more fails that comparison. llama.cpp runs an MTP head
without its indexer, so our head is held to it only on a text that is chosen whole.

The chat template follows DeepSeek's program. On 300 random conversations it wrote what llama.cpp's template does, except that a prompt for no thought ends in `</think>` alone, as the program's does.

A ring of real processes, with shared choices, an MTP head, and weights and cache in 8 bits, lost a stage under ten streams. All ten equalled the unsplit model's.

## Kimi K2.5's INT4

A level is four bits less 8, and 32 share a scale: that is Q4_0, but for the order of the bits and a scale in bfloat16. Every bfloat16 from 2^-17 up is a float16, so no new
type was needed. A smaller scale is rounded, by at most 2^-25.
