# Exact arithmetic: batch-invariant kernels

*This entry is about float32, which is all that the toy model needs. [Quantized weights and 16-bit
activations](quantized-kernels.md) and [long contexts](long-attention.md) came later.*

**The problem.** Relay's output must equal that of the unsplit model without speculation, token for token. Failover
depends on it too, since a lost KV cache is simply recomputed. One changed bit in a logit sooner or later changes a
sample. So the bits of a *row* (one token's pass through the layers) must depend on the tokens before it and on nothing
else: not the batch, the draft tree around it, the split into stages, the thread count or the processor. Ordinary
libraries do not give this, because they choose the order of their sums by the shape of the batch. With NumPy's BLAS, an
early prototype saw 300 of 300 rows change with the batch.

**The choice.** We wrote our own kernels, in which every output is one fixed sequence of floating-point operations. They
are written in Numba with explicit vectors, and run on a thread pool of our own. A matrix product reaches 115 to 190
GFLOP/s on one core.

All timings here are from one 32-core AMD EPYC virtual machine with AVX-512, **while it was busy** with other work (a
load of 20 to 50). One core could stream only 6 to 14 GB/s from memory. Repeats of a memory-bound figure differed by up
to two times, so we compare closely only variants that were timed in turn in one process. `experiments/model_speed.py`
prints the tables.

## What we built

- **Explicit vectors** (`backend/kernels/simd.py`), in Numba so that installing needs no C compiler. The number of lanes
  is fixed by the program, and not by the processor. Each output of a matrix product is one chain of fused
  multiply-adds, and sums across lanes are added in a fixed tree. The prototype's scalar loops reached 41 to 53 GFLOP/s
  on a core, and a tile of 6 rows by 32 columns reaches 115 to 190.
- **No libm,** whose results differ between systems. `exp` and `log` are our own polynomials. The RoPE tables come from
  Python's `decimal` and a Taylor series, rounded where `transformers` rounds.
- **Attention sums in position order.** In a draft tree, a row's ancestors are scattered among other branches in the KV
  cache. The row scores every slot up to its own, and then gathers its ancestors' scores into position order, before the
  softmax and the sum of values. The usual tree mask would have been simpler. But it moves an ancestor to another lane
  of the sum whenever another branch lies before it, which changes the rounding. It also lets through a NaN in a masked
  slot.
- **Gumbel-max sampling without a sort.** Take the token with the best noisy score. If the tokens likelier than it
  already fill `top_p`, strike out it and all that are no likelier, and take the best again. `top_k` finds its threshold
  by bisection.
- **A fingerprint,** which nodes compare before they work together. It hashes the weights, and what every kernel makes
  of a tiny fixed model.

The toy's logits are within 6e-5 of those of `transformers`, over 8,192 positions. Property tests hold the bits fixed
across prefill chunks, splits, batches, trees, rollbacks and threads, and another test compares an AVX2 build with the
native one. They caught each of four bugs that we planted: a slot not fully updated when it was moved, an imported page
with stale links to its parents, `top_p` applied before `top_k`, and a caller that does not wait for its helper threads.

## Threads: Numba's pool lost

We began with `prange` on Numba's `workqueue` layer, because its idle threads sleep and many workers share a machine. We
expected tens of microseconds a loop. An empty loop took **0.95 ms** with the default pool of 32, however few were asked
to work, and 0.2 ms with a pool of 4. A step has ten loops.

Our own pool (`backend/kernels/thread_pool.py`) replaces it. The caller starts on the tasks at once, helpers join if
they wake in time, and the caller waits only for those that did. The `prange` version is in commit cb1abc3. OpenMP and
TBB were not tried: each needs another native library.

With `prange`, more threads were often slower than one. With ours, four threads nearly halve a step:

| ms for two toy layers, at a context of 850 | 1 thread | `prange`, 2 | `prange`, 4 | ours, 2 | ours, 4 |
|---|---|---|---|---|---|
| 100 sequences, 3 rows each | 15.7 | 18.5 | 15.1 | 12.3 | 8.4 |
| 20 sequences, 16 rows each | 8.8 | 12.2 | 10.3 | 6.7 | 4.9 |
| one sequence, 256 rows | 5.7 | 11.3 | 10.5 | 4.1 | 3.1 |

## Where the time goes

Benchmarks pad a step of two toy layers to a [modelled cost](README.md#the-setup-behind-the-figures) of 5 ms and 40 µs a
row, so the real work must fit under that. Ranges are over two runs, at load 21 and 52.

| step, ms | modelled | 1 thread | 2 | 4 |
|---|---|---|---|---|
| 100 sequences of 850 tokens, 1 row each | 9 | 12.2-13.3 | 6.4-11.5 | 5.3-6.8 |
| the same, 3 rows each | 17 | 15.7-17.0 | 12.3-16.1 | 7.9-8.4 |
| 20 sequences of 850, 16 rows each | 17.8 | 7.8-8.5 | 6.7-6.8 | 4.2-4.9 |
| 256 rows after 850 tokens | 15.2 | 4.7-6.0 | 3.6-4.1 | 2.9-3.1 |
| 20 sequences of 6,000, 3 rows each | 7.4 | 17.2-19.1 | 13.8-15.1 | 9.3-11.0 |
| 256 rows after 6,000 tokens | 15.2 | 18.9-22.4 | 12.4-16.4 | 8.5-12.1 |
| sampling 300 rows with `top_p` | | 4.9-5.4 | 3.7-4.8 | 2.6-3.7 |

**A step is bound by memory, and its cost grows with the number of sequences more than with the number of rows.** Each
sequence's KV cache is read once, 1 KB a token, at about the rate at which a core can stream. Steps of many sequences
need three or four threads to stay under the modelled cost, and steps of many 6,000-token sequences did not stay under
it.

With 330,000 tokens in the KV cache, and a drafter's cache beside it, the process held 0.9 GB. The kernels compile in 20
s the first time and load in 0.8 s afterwards. A one-row `run` of a tiny model takes 16 µs, Python included.

Eight layers of SmolLM2-135M are 113 MB in single precision. One row takes 15.4, 6.1 and 5.8 ms on 1, 2 and 4 threads,
which is again the speed of memory; 30 rows take 25.7, 16.9 and 9.6 ms.

## What else was tried

Since attention waits on memory, prefetching the KV cache's pages matters. This is one layer of 100 sequences that are
not in the processor's cache, on one thread:

| prefetch | ms |
|---|---|
| none | 10.3 |
| **keys 2 pages ahead while scoring, values 4 ahead while summing** | **6.4** |
| three times as far | 7.0 |
| twice as far, and touching a page 12 ahead for the TLB | 7.0 |
| a page's values along with its keys | 8.2 |

We had guessed that address translation was the cost, and that the last two would win.

- Prefetching the next panel of weights during the present one gained at most a fifth on 12 to 128 rows and lost up to
  8% on one. It was not worth its index arithmetic.
- Importing `ml_dtypes`, which the safetensors library needs for bfloat16, took 0.95 s of every node's start. We read
  those tensors ourselves.
