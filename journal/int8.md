# A type that lets the integer units run

**With `--quantize int8`, a layer of the 1.7B takes 64 rows about 1.5 times as fast as with Q8_0 on VNNI, and 1.6 times on AVX2. It is about as close to the stored model.**
With the [8-bit KV cache](int8-kv-cache.md), 300 chats made 2.7 times the tokens of 0.6 on AVX2, of which about 1.7 is rows a second. A smaller load on VNNI made 1.4 to 1.7 times, where we wanted 1.6.
**No machine here had AMX.** Its tiles are tested by emulation, and were never timed.

**The problem.** Products were [84% of a stage's time](where-the-time-goes.md), and Q8_0's tiles were near their own limit. Each block of 32 inputs has a scale, which costs three float operations for eight dot products.
On AVX2, each word also needs a change of sign and a widening.

## The type

Each 256 inputs are rotated by a Hadamard transform, and share one scale. Weights get the same as they load, from the same generated code, so every machine packs the same bytes.
A row's last chunk is padded to a multiple of 64, so widths of 576 and 960 waste nothing.

AVX2 multiplies bytes, and adds pairs of the products in 16 bits. Rotated numbers are nearly normal, so bounds that rule out an overflow cost little:

- Two neighbouring inputs add up to at most 128, so no pair saturates.
- Eight inputs that share a sum have a length of at most 164, and their weights 196. By Cauchy and Schwarz their dot product fits in 16 bits, even after rounding.

So four words are added before one widening: 2.5 instructions a word, where Q8_0 has four. The sums are exact, so all processors agree.

This is the KL from float32 on prose and on code, emulated in PyTorch over 512 tokens of each, with the output matrix rounded too.

| | instructions a word on AVX2 | SmolLM2-360M | 1.7B |
|---|---|---|---|
| Q8_0 | 4 | 0.0043, 0.0028 | 0.0024, 0.0017 |
| Rotated, no bounds | 4 | 0.0024, 0.0017 | 0.0022, 0.0011 |
| Pairs of weights bounded | 3 | 0.0040, 0.0024 | 0.0033, 0.0032 |
| Pairs of inputs bounded | 3 | 0.0028, 0.0023 | 0.0025, 0.0013 |
| **That, and sums of four words** | 2.5 | 0.0029, 0.0020 | 0.0026, 0.0014 |
| That, and sums of eight words | 2.25 | 0.0041, 0.0032 | 0.0041, 0.0052 |

We had guessed that it would not matter which side is bounded. The weights' rounding costs more, presumably since one outlier rotates into inputs of equal size, which use their levels well.
Winograd's inner product needs no bounds in 16 bits, but four instructions a word. In bytes it leaves seven bits. We built neither.
A third of the 360M's error is its output matrix's, so start there if more quality is needed.

In Relay itself, over the first 512 tokens, the 1.7B's KL from BF16 was 0.0030 on prose and 0.0023 on code, **against Q8_0's 0.0024 and 0.0020**. Over the next 512 it was 0.0018 and 0.0012, against 0.0021 and 0.0014.
The 135M and the 360M are closer with `int8` throughout. [The cache's entry](int8-kv-cache.md) has both options together, over 4,608 tokens.

## Whole layers

Times Q8_0's speed, on random weights, in turn: `python -m experiments.large_models.int8`. The Xeon is a busy Ice Lake with VNNI, on four threads, when the tile had 12 rows. The EPYC is a quiet one with AVX2, on seven.

| rows | 1 | 4 | 16 | 64 | 300 |
|---|---|---|---|---|---|
| 1.7B, EPYC | 1.05 | 1.05 | 1.50 | 1.58 | 1.72 |
| 1.7B, Xeon | 1.05 | 1.11 | 1.20 | 1.46 | 1.48 |
| 8B's shape, Xeon | 1.04 | 1.10 | 1.23 | 1.57 | 1.68 |
| 30B-A3B's shape, Xeon | 1.02 | 1.04 | 1.04 | 1.11 | 1.24 |
| 135M's shape, Xeon | 1.02 | 1.08 | 1.11 | 1.31 | 1.38 |

A few rows wait for memory, and an expert gets only one row in 16.

**The roofline.** A Xeon's core does 690 GOP/s of bare dot products, and the tile's arithmetic allows 95% of that. From the cache it reaches 79% at the ninth decile, and from memory a median of 55%, on the busy machine.
The EPYC's layers run at 134 GOP/s a thread, which is 70% of the peak that [28 threads of a Zen 3 had](where-the-time-goes.md).
In a layer of the 1.7B on the Xeon, the tile takes 66 to 75% of the time, waiting threads 5 to 15%, and rotation and the gate 2 to 3% each.

| each change by itself, on the Xeon | gain |
|---|---|
| AVX2: 2 rows by 32 outputs, and not 4 by 16 | 1.02 to 1.10 |
| Prefetching the next rows' inputs | Up to 1.10 at widths of 8,192 and more; down to 0.95 at 2,048 |
| Several runs of rows meet a panel while it is in the cache | Not timed apart. With it, 288 rows ran 1.07 times as fast as 96, and without it 300 ran 0.97 times. |
| VNNI: 12 or 14 rows, and not 8 | None, and three seconds to compile. **Dropped.** |
| Broadcasting within the dot product's instruction | 0.71 to 0.90. **Dropped.** |
| Prefetching into the second-level cache | None. **Dropped.** |
| Gating each panel as it is made, with no pass of its own | 0.96 to 1.07, but 0.92 to 0.99 for one row of Q8_0. **Dropped.** |

## The job

SmolLM2-1.7B on four stages with the cities' delays, and speculation off. Chats are about Python functions, at a temperature of 0.7, and each is measured for 45 s. These are tokens a second in all, in turn.

| | 0.6, `q8_0` | `int8` weights and cache |
|---|---|---|
| EPYC, 7 threads a stage, 300 streams, from 40 s | 143, 119, 118 | 320, 329, 316 |
| Xeon, four cores in all, 43 streams, from 45 s | 51, 45, 36 | 75, 63, 60 |

Both were still working off the first prompts, so a gain in rows shows more than in proportion. The later code has this release's other changes too. No request failed. Two answers on the Xeon were checked, and equalled the unsplit model's.

With [later kernels](small-steps.md), the EPYC ran the 300 streams again, for 40 s from 60 s. No request failed, and all twelve answers that were checked equalled the unsplit model's.

| | 0.6, `q8_0` | `int8` weights and cache |
|---|---|---|
| Tokens a second, in all | 133, 103, 116 | 437, 468, 541 |
| The median stream's | 0.65, 0.45, 0.62 | 1.53, 1.61, 1.83 |
| Twelve layers of 64 rows, ms | 145, 141, 140 | 82, 80, 79 |
| Of one row | 14.5, 12.7, 14.2 | 17.0, 12.2, 11.0 |

**That is 4 times the tokens, but 1.8 times the rows a second.** Only the new code had worked off its first prompts by the end.

## AMX

`int8` uses it from 8 rows, and Q8_0 and Q4_K from 32, with the same bits. A worker asks Linux for it, and compares each tile with portable code as it is made. If either fails, it uses VNNI.

Prototypes on an Emerald Rapids multiplied 128 to 512 rows 1.55 times as fast in Q8_0, 1.3 to 1.45 times in Q4_K_M, and about 3 times as fast as Q4_K_M in a rotated type. Q6_K gained nothing.
The tiles here keep the prototypes' order of instructions. But their runs have at most 96 rows, and Q8_0's and Q4_K's inputs are not aligned, so they may gain less. Time them on the first machine that has AMX.
