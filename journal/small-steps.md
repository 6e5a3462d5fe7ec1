# Small steps wait for memory, and large ones for loads

**With the same bits, a stage in `int8` is 1.2 to 1.3 times as fast for 1 to 16 rows, and 1.15 times for 32 to 192.** Most of the first comes from
prefetching four pages in turn, and of the second from a tile of two panels. Figures are from a busy Xeon Ice Lake with VNNI, unless they say otherwise.

**The problem.** An agent's step, or a chain of drafts, has 3 to 30 rows. We had taken such steps to be at the memory's limit, since they read as fast as NumPy does.
Large steps ran at 55% of the peak of a bare loop, and we did not know why.

## Where a step's time goes

The last six layers of SmolLM2-1.7B and its sampler, with both `int8` options, on five threads. Two processes took turns step by step, 21 times.
Each cell is the new code's milliseconds, and the median of the paired gains. Each job of the thread pool was timed by the cycle counter.

| streams × rows, own + shared slots | step | layers' products | output matrix | attention | storing keys | merging | draw |
|---|---|---|---|---|---|---|---|
| 1 × 1, 400 | 13.5, **1.18** | 9.4, 1.15 | 2.1, 1.32 | 0.4, 1.00 | 0.2, 1.0 | 0.1, 1.6 | 0.1, 1.5 |
| 3 × 1, 448 + 4,000, 2 prefixes | 19.1, **1.22** | 9.0, 1.20 | 2.0, 1.58 | 6.2, 1.11 | 0.2, 2.1 | 0.1, 1.4 | 0.1, 1.4 |
| 8 × 1, likewise | 22.6, **1.20** | 9.7, 1.17 | 2.2, 1.56 | 8.2, 1.05 | 0.3, 3.0 | 0.3, 1.3 | 0.2, 1.7 |
| 8 × 1, 400 | 17.5, **1.27** | 10.9, 1.17 | 2.4, 1.50 | 2.2, 1.14 | 0.3, 3.3 | 0.1, 6.0 | 0.2, 1.6 |
| 16 × 1, 400 | 19.1, **1.24** | 10.0, 1.18 | 2.3, 1.50 | 3.9, 1.09 | 0.5, 1.1 | 0.1, 7.8 | 0.3, 1.7 |
| 8 × 4, 400 | 25.1, **1.15** | 14.6, 1.15 | 3.4, 1.27 | 2.6, 1.01 | 0.8, 1.0 | 0.2, 2.5 | 0.6, 1.7 |
| 64 × 1, 400 | 55.2, **1.15** | 25.6, 1.17 | 6.0, 1.16 | 15.0, 1.12 | 1.9, 1.0 | 0.4, 3.0 | 1.2, 1.7 |
| a prompt's 192 rows | 83.0, **1.17** | 65.0, 1.18 | 1.9, 1.53 | 2.8, 0.85 | 3.7, 1.0 | 0.9, 3.2 | 0.1, 1.9 |

The rest is norms, gates and rotations, and 1 to 2 ms of Python whose caches the step has emptied. The table predates the second change to attention below.
Up to 16 rows, a further row costs little but its stream's keys and values. From 8 × 1 to 8 × 4, a draft costs 0.3 ms, and a stream's first row 0.7 at 64.

With the 30B-A3B's shape, 1, 64 and 300 streams gained 1.23, 1.19 and 1.18. That is 1.49, 1.26 and 1.37 times Q8_0 as it was. Its experts get few rows each, so they stay bound by memory.
The 8B's shape gained 1.11 to 1.14 up to 64 streams, where it is 1.77 times Q8_0. Q8_0 itself gained 1.2 up to 8 rows, and 0.99 to 1.04 from 64.
With AVX2's tiles, one row gained 1.25, and 8 or more only 1.0 to 1.04: their products were at 0.94 to 1.01. These runs shared their cores with a compiler.

## The roofline

**One core reads 8 to 9 GB/s from one stream of addresses, and 11 to 12 from four,** in a loop of C, with up to 16 dot products for each vector. We infer that a prefetch
instruction holds one of the core's few fill buffers, whereas the second-level cache's own prefetcher has more, and follows each page of 4 KB apart.
Pages that lie side by side do as well as distant ones, so no layout had to change. Small steps' products now read 8 to 9 GB/s a thread with five at work, and attention 7 to 9.

**Loads bound the tile.** With everything in the first-level cache, bare dot products ran at 680 GOP/s. With the loads of 8 rows by 32 outputs they ran at 400, of 12 by 32 at 450, and of 6 by 64 at 535.
Alone a core has room for all those loads, so we take it that its other hyperthread was busy. A prompt's products now run at about 475 GOP/s a thread, which is 70% of the first figure.

AVX2's tile makes 70 operations a cycle here, where three pipes allow 77. Only [coarser rounding](int8.md) would give it fewer instructions.

## What each change gained by itself

| | gain |
|---|---|
| Prefetching four pages in turn, in every quantized type | Products of 1 to 12 rows 1.2, of 16 rows 1.1, and of 48 or more 0.97 to 1.0. AVX2's tile: 1.3 up to 4 rows, and 1.1 at 8. |
| VNNI: 6 rows by two panels, from 9 rows | 1.05 at 16 rows, 1.1 at 32 and 64, and 1.15 to 1.24 from 96 |
| AVX2: two blocks in each turn of the loop | 1.02, which pays for the first change's arithmetic |
| Attention fetches the next head's values, not its own, so each page is read in order | 1.13 with up to four queries, and 1.03 for a prompt |
| It fetches the next head's keys from four pages in turn | 1.0 to 1.07 |
| Merging takes eight heads of a row at a time, and prefetches them | 3 times, from 5% of a prompt's step |
| Threads share out rows of small steps too | Storing keys 3 times, at 8 rows |
| A draw skips the logarithms of tokens whose noise cannot lift them past the likeliest | 1.7 times, on the flat logits of random states |

On a Zen 3, Q8_0's lone row took 24.4, 15.9 and 12.9 ms with four pages, and 14.5, 12.7 and 14.2 in 0.6. So AMD's processors keep one page, as does ARM, which was not timed.

## What lost

- Two pages gained half as much as four, and eight no more. Prefetching into the second level alone, or into both, was no better.
- Touching pages far ahead, to hide the walks of page tables: 0.9 to 1.0.
- Prefetching a tile's outputs, or not prefetching its inputs when they are few: within the noise.
- Attention's tiles with 4 queries by four vectors: 0.87 to 1.02. With 6 by four: 0.7 to 0.9.
- AVX2 with 3 rows by 32 outputs, or 3 to 5 by 16: no gain. Prefetching once a pass lost half of the gain at few rows.

## Against llama.cpp and OpenVINO

The whole 1.7B with 64 streams after about 500 tokens, on the same five cores, in turn. These are tokens a second of the engines alone, with no server.

| | three rounds | Relay's `int8` over it, by medians |
|---|---|---|
| Relay, both options `int8` | 267, 210, 234 | |
| Relay, `q8_0` | 123, 116, 116 | 2.0 |
| OpenVINO GenAI 2026.5, int8 weights, its default precisions | 84, 72, 77 | **3.0** |
| llama.cpp, Q8_0: the best of flash attention, that with a Q8_0 cache, and neither | 22, 24, 19 | 10 |

llama.cpp is that of `llama-cpp-python` 0.3.38, built natively with GCC 12, and run as `llama-batched-bench -npp 500 -ntg 4 -npl 64 -pps`. A busy host seems to hurt it the most:
later it made 35 on four cores, so **take the ratio as about 5**. Neither peer was tuned further, and their KL was not measured. Relay's caches held copies of one page, each in its own memory.
One stream made 14.8, 18.9 and 18.7 with `int8`, and 18.2, 18.5 and 14.8 with `q8_0`.

## Next

Attention over a shared prefix is a third of an agent's step, and reads at 7 GB/s a thread: no memory is asked for while scores become weights.
The gate and the rotation of its result could be one pass, which would save about 2% of a prompt's step.
