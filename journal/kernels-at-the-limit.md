# Kernels near the limit of their arithmetic

**With the same bits, a Q4_K_M step is 1.06 to 1.11 times as fast from 8 rows up, attention over 8,000 tokens 1.4 to 1.6 times,
and a step of 64 streams 1.16 to 1.19 times (1.32 with AVX2).** A step of 64 rows runs at 62% of the int8 peak, where its arithmetic
allows 73%. We had hoped for 1.4 times, and for 60% from 16 rows on. Both were missed: 16 rows reach 51 to 55%, and large
steps of Q8_0 with VNNI lost up to 7% on a busy machine.

**The problem.** With a good drafter, a row's cost sets the speed of SmolLM2-1.7B. Its steps had been measured at 35 to 50% of the
int8 peak, and its long attention at 20%.

Figures are from a shared Zen 5 virtual machine. A *stage* is six of the 1.7B's layers. The old and the new code ran as processes that took
turns step by step, with a loop of nothing but `vpdpbusd` between them for the peak. A gain is the median of the paired ratios, and
the outputs' checksums were equal in every cell. `python -m experiments.large_models.kernels limit` prints shares of the peak, on random weights.

## Much of the gap was the neighbours

The 35 to 50% held a median step against the best peak ever seen. Against the peak of the same second, the **old** code already ran
at 55 to 58%. In some minutes it fell to 41% while the peak stayed the same. We take that for another guest on the core's other hyperthread,
which leaves the multipliers free but takes its share of decoding and of the caches. The machine shows no counters, so that is inferred.

## The roofline

A core has two pipes that multiply, at about 3.4 GHz: 880 GOP/s in int8. We ran each kind of instruction beside the dot products, in assembly.
Loads, broadcasts, conversions, shifts, masks, float additions and prefetches cost nothing up to one for every two dot products, and little at one for each. A float multiplication takes a
dot product's place. A block of 32 inputs needs eight dot products, and then three float multiplications, or two without a minimum.

| share of the peak | Q4_K | Q8_0 |
|---|---|---|
| by counting: 8 of 11, and 8 of 10 | 73% | 80% |
| in assembly, unpacked and all in the first-level cache: 4 rows by 32 outputs | 69% | 76% |
| the same with 6 rows | 72% | 79% |
| the same, unpacking as it goes | 66% | |
| the old tile, 48 rows, weights from memory | 59 to 62% | 49 to 69% |
| **the new tile** | 63 to 67% | 55 to 69% |

At few rows memory is the limit. One core reads 31 GB/s. Two read either about 39 or about 65, presumably as the host puts them on one die or two.
Sixteen rows of Q4_K need 10 GB/s a core, and Q8_0 twice that.

## What each change gained

Each column is over the one before it, on two threads, in one run at a quiet time.

| | before, ms | chunks, and attention's tiles | no reference counts, a fused softmax | a stretch for each thread | after, ms | share of the peak |
|---|---|---|---|---|---|---|
| a stage, 1 row | 6.3 | 0.98 | 1.04 | 1.00 | 6.2 | |
| 4 rows | 7.0 | 1.02 | 1.03 | 1.04 | 6.4 | 26% to 29% |
| 8 rows | 9.0 | 1.02 | 1.02 | 1.04 | 8.5 | 41% to 44% |
| 16 rows | 14.5 | 1.03 | 1.02 | 1.01 | 13.7 | 51% to 54% |
| 64 rows | 50.7 | 1.06 | 1.01 | 1.00 | 47.5 | 58% to 62% |
| 1 row after 8,000 | 22.7 | 1.06 | 1.03 | 1.01 | 20.8 | |
| 64 rows after 8,000 | 162 | 1.33 | 1.02 | 1.01 | 118 | attention alone, of int16's: 27% to 44% |
| 64 streams, 1 row after 160 | 91.6 | 1.10 | 1.04 | 1.02 | 78.9 | |
| all layers of the 135M, 1 row | 4.5 | 1.00 | 1.02 | 1.08 | 4.0 | |
| 16 rows | 8.5 | 1.06 | 1.03 | 1.06 | 7.3 | |

Two columns hold two changes each. The lines without a context show the first alone.

- **Chunks.** A tile takes 256 inputs of a panel at a time. The first pass of rows unpacks them onto the stack, and the others read that. It prefetches
  the next chunk at a pace set by each pass's rows, which replaced sharing out the next panel. Types that cost more to unpack gain more: Q6_K went from 44 to 51% of the peak
  to 58 to 65%.
- **Attention's tiles** come for 1, 2, 4 and 8 queries. One query used to pay for eight. A task has 64 queries even where heads share no keys, so the KV cache is
  read a quarter as often. A thread takes a run of heads, and fetches values while it scores keys, and the next head's keys while it sums values.
  Numba's arrays are now aligned to a cache line; half of them had straddled two with every vector.
- **Reference counts.** Numba counts each array at each call with an atomic write, and a step passes about forty. A step now borrows them.
- **Stretches.** With one counter, threads took the end of a small matrix a panel at a time, and what one had read ahead went to another.

All together, later, with the machine busy (the peak of two threads was 1,060 to 1,600 GOP/s, not 1,750):

| times the old speed: VNNI, AVX2 | 1 row | 4 | 16 | 64 | 256 or 512 | 64 after 8,000 |
|---|---|---|---|---|---|---|
| 1.7B, Q4_K_M | 1.06, 1.07 | 1.04, **0.97** | 1.09, 1.14 | 1.08, 1.18 | 1.11 | 1.28, 1.30 |
| 1.7B, Q8_0 | 1.04, 1.32 | 1.08, 1.04 | 1.02, 1.04 | **0.93**, 1.04 | **0.99** | |
| the 8B's shape | 1.13 | | 1.14 | 1.12, 1.23 | 1.13 | 1.13, 1.19 |
| the 30B's | 1.02 | | 1.08 | 1.05, 1.13 | 1.10 | 1.11, 1.05 |

Q8_0 has nothing to unpack, so chunks only cost it their sums' trips to the stack. The toy's steps are at 0.92 to 1.06. AVX2 ran on the same Zen 5, and ARM was not run.
Compiling on two cores took 112 s, against 96, in one run of each while busy. A type's tile takes about 0.6 s at each start, against 0.2.

## Against ik_llama.cpp

A prompt of 2,048 tokens on three threads, with no HTTP on either side. Theirs is `llama-bench -rtr 1` at 08f38a355, built natively.

| tokens a second: median (range) of five rounds, busy | Relay before | Relay | ik_llama.cpp |
|---|---|---|---|
| Q4_K_M | 230 (225 to 270) | 261 (253 to 306) | 214 (201 to 244) |
| Q8_0 | 265 (252 to 281) | 256 (242 to 313) | 188 (165 to 216) |
| one earlier and quieter round of each | 320, 285 | 256, 327 | 316, 310 |

So Relay leads by 1.2 and more on a busy machine. That one round shows no such lead on a quiet one.

## 300 streams

**The ring gained about a tenth, where we had hoped for 1.4 times.** `relay bench` sent the 1.7B 300 requests at once, each of about 24 tokens and for 48 more, with
`harbourline`'s delays, no sibling and 7 threads a stage. The machine had 32 virtual cores of a Zen 3, so AVX2. All 1,800 outputs were exact. The later code has other changes than the kernels' too.

| total tokens a second (seconds that the cores waited for their host), runs in turn | | | |
|---|---|---|---|
| 744b338 | 356 (155, with computing the reference) | 405 (1) | 354 (39) |
| 7b676c8 | 384 (14) | 429 (1) | 449 (0) |

The medians differ by 1.21 times, but the host held the old code back more. The undisturbed runs differ by 1.06 and 1.11. Every stage is bound by its products.
The last worked a fifth longer than the middle ones, since it has the head besides as many layers. One layer moved off it should gain about 5%, which was not tried.

## Waking threads was a wrong guess

A one-row step is slower in a ring than in a loop, and we blamed sleeping helpers. After 100 ms of sleep, a step took 0.2 to 0.4 ms more than the one
straight after it, on one, two or three threads, and hardly waited for a core. What varies is bandwidth: the same step of three threads took 4.1 or 6.8 ms. In a ring
of two threads a stage it averaged 8.8 to 10.3 ms, prompt included, against 7.2 alone. We did not find that rest.

The sampler is memory too. The head is 83 MB, which takes 1.6 to 4.2 ms to read, and the draw adds about 0.2. We left it.

## What lost

| tried | result |
|---|---|
| Tiles of 6 or 8 rows that unpack as they go | Up to 3 points for 6 rows of Q4_K; 8 rows spill their sums, and lose 5 |
| Chunks with passes of 4, 5 or 6 rows | 5 was best or level from 48 rows up. But 16 rows as 1+5+5+5 lost 4 points to 6+5+5, so the first pass has 2 to 6 |
| Equal prefetching in each pass, whatever its rows | 8 rows at 49% of the peak, where the old tile had 57% |
| Always keeping what was unpacked | AVX2 lost up to a fifth at 2 to 4 rows, so those are one pass that keeps nothing |
| Barriers against LLVM's reordering; prefetching to the second level, or the inputs too | Within the noise |
| Prefetching partial results, the next queries, and the next head's lines as keys are written | 0.98 to 1.02 |

Two designs with other bits were counted, and not built. One scale for 256 inputs, as ggml has, needs 79 multiplications where we have 88: a ninth faster, for coarser
inputs and other tokens. Rounding the weights again, to eight bits on one scale for 256, would allow over 90% of the peak. But it changes the model, and halves
AVX2's rate, whose byte multiply is only fast on small levels.

## `--quantize q8_0`

BF16 weights use the float pipes, which have a quarter of int8's peak. Their tile runs at 20 to 24% of the int8 peak, so only rounding could speed it up: Q8_0's
runs two to three times as fast. In an earlier test, 191 of 192 greedy tokens of the 1.7B in Q8_0 were the float model's. So it is off unless asked for.
