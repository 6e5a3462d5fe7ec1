# Attention in 16-bit integers

**Keys, values, queries and attention weights are 16-bit integers, each vector on a scale of its own.** A prompt's attention
takes half the time that it took in floats. Perplexity moved by 0.1% or less, and the bits are the same with VNNI, AVX2 and
neither. The toy keeps its floats and its tokens.

**The problem.** Past 3,000 tokens, attention costs the 30B more than all its matrices, and the float kernel was already near
the processor's peak ([the last entry](long-attention.md)). Only narrower numbers could help. They must sum exactly, or
processors would differ.

## The design

One instruction multiplies two pairs of 16-bit integers and adds them to a 32-bit sum. That is twice a fused multiply-add,
with nothing to widen first. The whole difficulty is that the sum must never overflow.

- **A query and a key are scaled to a length of 32,000.** By Cauchy-Schwarz their product then fits, whatever the head's width.
  Scaling by the largest element would allow only 12 bits, and would suffer from the outlying channels that real keys have.
- **A value is scaled by its largest element,** and that scale is multiplied into its attention weight. **A segment's weights are
  then scaled to add up to 32,000,** so their sum with the values fits too.
- A slot depends on no other, so pages, draft trees and the prefix cache are unchanged. Each head has 8 more bytes a slot.
- A NaN or an infinity gets into the scale, so [the guard](../docs/guarantees.md#bad-hardware-and-hostile-callers) still sees it.

A pair of integers is a word, as a float is, so one tile generator serves both. `tests/model/specification.py` has the plain version.

## What was tried

Perplexity is over 8 chunks of 4,096 tokens (`experiments/real_model/perplexity.py`). Times are of one layer on one core of a
busy machine: 256 rows after 12,000 slots, less the time of their matrices.

| | SmolLM2 | Gemma 3 270M | the 30B's attention | the 35B's |
|---|---|---|---|---|
| float16, widened to float32 (before) | 10.262 | 10.593 | 280 ms | 297 ms |
| **16-bit integers** | 10.250 | 10.588 | 146 ms | 142 ms |
| 8-bit integers, emulated | 10.281 | 10.684 | not built; at best half again | |

For the last row, set `TOP` to 127 in `kernels/rounding.py`, scale keys and queries by their largest element, and scale weights
to a largest of 255. That costs 0.2% and 0.9% on models that are easy cases. We could
not try those whose keys are known to have large outliers, such as Qwen2.5, so we kept to 16 bits.

Tiles of 8 queries by 32 lanes ran at 250 GOP/s in one comparison, the floats' 4 by 64 at 200 to 213, and 6 by 64 at 240. With
integers, 4 queries no longer hide the reads of the KV cache. We did not try bfloat16, whose rounding AVX2 cannot cheaply copy.

**Not known.** No trained model with more than 270M weights could be tried, and no context past 4,096 for quality. The gain on
AVX2 and on ARM was not timed.
