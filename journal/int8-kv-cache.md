# A KV cache of 8 bits

**With `--kv-cache-dtype int8`, queries, keys, values and attention weights are all bytes.** The first three are rotated, and the weights are
scaled in blocks of 64 positions. The cache takes half the memory, and attention about half the time, both where memory binds it and where arithmetic does.
The KL from 16 bits is 0.0005 to 0.0007. It changes tokens, so it is off by default.

**The problem.** Attention was 63% of a step of 300 streams on SmolLM2-1.7B, all of it spent reading the cache. Bytes that are widened as they are read
would fix that. But prompts, chains of drafts and [shared prefixes](shared-prefixes.md) put many queries on each read, and are bound by arithmetic. A type
cannot change once it is released, so it had to serve those too.

## The type

`tests/model/specification.py` has it in NumPy.

- **Each head's query, key and value goes through a Hadamard transform,** in pieces of the largest power of two that divides its width, up to 256.
  The output is rotated back. Each is then rounded on one scale, so that its largest number is 127.
- **A score is an exact integer,** times the two scales. A query's scale also bounds each two neighbours' sum by 127, since AVX2 adds two
  products in 16 bits. Keys keep all 8 bits.
- **A weight is multiplied by its value's scale, and rounded on its block's unit.** The unit holds each half of a block's weights to a sum of 258,
  so AVX2 can add a whole block in 16 bits. Blocks are added in order, as floats.
- **Blocks go by position, not by slot.** A branch of a draft tree sums the blocks that are not in place through a list of slots, with the same integers.
- The exponential is a quadratic, good to 0.2%, which is less than rounding to a byte loses.

The type is in `Config`, so planners and footprints count its room unasked. It is in the fingerprint, which names stored pages' files and
admits workers. So no page of one type meets a stage of the other. A head's width must be a multiple of 16.

## What rounding costs

Options were first emulated in PyTorch, as the KL from float32 over 2,048 tokens of prose (1,024 for the 1.7B).

| SmolLM2 | 135M | 360M | 1.7B |
|---|---|---|---|
| keys and values in 8 bits | 0.00096 | 0.00062 | 0.00145 |
| keys rotated | 0.00024 | 0.00027 | 0.00024 |
| values rotated too | 0.00020 | 0.00018 | 0.00023 |
| and queries in 8 bits | 0.00030 | 0.00030 | 0.00038 |
| and weights, by the largest of each 64 | 0.00033 | 0.00031 | 0.00037 |
| or by the largest of each 512 | 0.00083 | | |

We had guessed that weights would need 16 bits, and for a whole segment they do. In blocks they cost nothing that shows. AVX2's two bounds then
about double the total. These are Relay's own kernels, over 4,608 tokens (`experiments/real_model/divergence.py`), with the KL after 4,000 in brackets:

| KL from BF16 | the cache alone | `--quantize int8` alone | both |
|---|---|---|---|
| 135M, prose | 0.0007 (0.0007) | 0.0035 (0.0035) | 0.0039 (0.0038) |
| 135M, code | 0.0006 (0.0006) | 0.0034 (0.0029) | 0.0037 (0.0031) |
| 360M, prose | 0.0005 (0.0005) | 0.0026 (0.0027) | 0.0030 (0.0033) |
| 360M, code | 0.0005 (0.0005) | 0.0024 (0.0020) | 0.0027 (0.0022) |
| 1.7B, prose, 4,352 tokens | | | 0.0026 (0.0027) |
| 1.7B, code, likewise | | | 0.0019 (0.0020) |

## Keys with large biases or gains

A head has one scale, so Qwen2.5's biases, which are reported to reach hundreds, [left no bits for the rest](bugs/w1700-an-8-bit-cache-was-advised-for-biased-keys.md).
Two steps now come before the rounding. Both follow from a layer's vectors and a row's position, and a model with neither biases nor norms of keys skips them.

- **A key loses its centre:** the mean of its rotated bias over its segment of 512 positions. A segment has a softmax of its own, so the centre's score is
  added to that segment's largest, in floats, as segments are merged. That is one dot product for 512 keys.
- **Each pair of dimensions is multiplied by a power of two,** and the query's is divided by it, as in SmoothQuant. That evens out a query's bias, and a norm's gains.

This is the error of a random layer's output after 2,000 tokens, against the 16-bit cache. Four of a head's 64 dimensions are made larger. With none it is 4 to 6%.

| times larger in queries, in keys | before | after | start-up's estimate of a score's error |
|---|---|---|---|
| biases that RoPE turns slowly: 1, 100 | 14% | 3.9% | 0.02 |
| 10, 100 | 28% | 3.0% | 0.02 |
| 30, 400 | 119% | 5.1% | 0.04 |
| gains: 1/50, 50 | 17% | 3.0% | |
| biases that it turns fast: 5, 10 | 2.0% | 1.8% | 0.06 |
| 10, 20 | 5.6% | 5.2% | 0.17: **refused** |
| 30, 400 | 59% | 59% | 8.7: **refused** |

A bias that turns many times within a segment has no mean to take out. Start-up estimates what is left, and refuses the option above 0.1.
On Gemma 3 270M in Q4_K_M, whose keys have gains, the KL over 768 tokens fell from 0.0050 to 0.0042 on prose, and from 0.0055 to 0.0050 on code.

Two designs were counted, and not built. One constant for the whole context needs nothing added back, but over 32,000 positions even Qwen2.5's ninth slowest pair
turns by a fifth of a radian. The exact bias at every position, in floats, would cost more than the 16-bit cache does.

## Speed

Milliseconds of CPU time a layer, with the 1.7B's heads, on one thread of a Xeon Ice Lake whose other cores were busy. AVX2 is its tiles on that
processor. Each is the best of 15, and runs still differed by a third. `experiments/attention.py` has the same cases.

| streams × rows, own + shared slots | VNNI: 16 bits | 8 bits | and partial results together | AVX2: 16 bits | 8 bits |
|---|---|---|---|---|---|
| 64 × 1, 512 | 39.9 | 20.4 | 14.6 | 34.0 | 21.2 |
| 64 × 5, 512 | 54.5 | 26.7 | 22.2 | 53.0 | 30.6 |
| 32 × 1, 448 + 4,000, 4 prefixes | 43.9 | 23.9 | 16.4 | 48.6 | 24.1 |
| a prompt's 192 rows after 4,000 | 110 | 55 | 35 | 174 | 78 |

The third column was timed later, under less load, so it overstates its change. The profile is firmer: code outside the tiles fell from 33% of the last
row's time to 18%. A task's partial results had lain a row apart, and each missed the cache. Existing types have that change too.

**The roofline.** With one row a stream it reads 9.7 GB/s on a core where NumPy's `max` reads 8.2, so memory is the limit. A prompt runs at 185 GOP/s, or 225 with an 8B's heads.
Sixteen slots of a query take about 54 vector instructions, of which 32 multiply, where 16 bits take about 91. At two a cycle that would be 425 GOP/s. A virtual
core may share its units with another, which would halve that. Scores are 25% of the time, weights 26% and sums 31%.

## What lost, or was not tried

- Tiles of 3, 5 or 6 queries, and prefetching into the second-level cache, gained nothing beyond the noise.
- Bounding keys' lengths, as [the weights' type](int8.md) does, would let AVX2 add scores in 16 bits too. By count that is a tenth of its instructions.
  It was not built: it takes over a bit from the keys that one large dimension dominates, which are the hard case.
- **No model with large outliers in its keys could be had,** such as Qwen2.5, nor a trained one with latent attention. So the limit above is a judgement.
- ARM runs the portable tiles, and AMX is not used.
