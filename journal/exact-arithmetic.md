# Exact arithmetic

Output must equal an unsplit run's, token for token. One changed bit in a logit sooner or later changes a
sample, so a row's bits must depend on the tokens on its path and on nothing else: not the batch, the window,
the tree of guesses around it, the split, the thread count or the processor. With NumPy's BLAS an early
prototype saw 300 of 300 rows change with the batch.

This entry is about float32, which is all that the toy needs. [Quantized weights and 16-bit rows](quantized-kernels.md) and
[long contexts](long-attention.md) came later. Since then `model/kernels/` has become `backend/kernels/`, and the crew its
`thread_pool.py`.

All timings here are from one 32-core AMD EPYC virtual machine with AVX-512, using the threads stated, **while
it was busy** with other work (load average 20 to 50). One core could stream only 6 to 14 GB/s from memory.
Repeats of a memory-bound figure differed by up to two times, so only variants timed in turn in one process
are compared closely. `experiments/model_speed.py` prints the tables.

## What we built

- **Explicit vectors in Numba** (`model/kernels/simd.py`), so installing needs no C compiler. The lane count
  belongs to the program and not to the processor. Each output of a product is one chain of fused
  multiply-adds, and sums across lanes fold in a fixed tree. The prototype's scalar loops reached 41 to 53
  GFLOP/s on a core; a tile of 6 rows by 32 columns reaches 115 to 190.
- **No libm.** `exp` and `log` are our own polynomials. The rotary tables come from `decimal` and a Taylor
  series, rounded where `transformers` rounds.
- **Attention in position order.** A row scores every cell up to its own, then gathers its ancestors' scores
  into position order before the softmax and the sum of values. A mask would have been simpler, but it puts an
  ancestor in another lane of the sum whenever a sibling lies before it, and it lets a NaN in a dead cell through.
- **Gumbel-max without a sort.** Take the best noisy token. If the likelier tokens already fill `top_p`, strike
  out all that are no likelier and take the best again. `top_k` bisects for its threshold.
- **A fingerprint**: a hash of the weights, and of what every kernel makes of a tiny fixed model.

The toy's logits are within 6e-5 of `transformers`' over 8,192 positions. Property tests in `tests/model/`
hold the bits fixed across chunks, splits, batches, trees, rewinds and threads; another compares an AVX2 build
with the native one. Four bugs planted by hand were each caught: a moved cell left crooked, an imported page
with stale links, `top_p` measured before `top_k`, and a caller that does not wait for its helpers.

## Threads: Numba's pool lost

We began with `prange` on Numba's `workqueue` layer, because its idle threads sleep and many workers share a
machine. We expected tens of microseconds a loop. An empty loop took **0.95 ms** with the default pool of 32,
however few were asked to work, and 0.2 ms with a pool of 4. A step has ten loops.

`model/kernels/crew.py` replaces it. The caller starts on the tasks at once, helpers join if they wake in time,
and the caller waits only for those that did. The `prange` version is in commit cb1abc3. OpenMP and TBB were
not tried: each needs another native library.

| two toy layers, 850 cells, ms | 1 thread | `prange`, 2 | `prange`, 4 | crew, 2 | crew, 4 |
|---|---|---|---|---|---|
| 100 sequences, 3 rows each | 15.7 | 18.5 | 15.1 | 12.3 | 8.4 |
| 20 sequences, 16 rows each | 8.8 | 12.2 | 10.3 | 6.7 | 4.9 |
| one sequence, 256 rows | 5.7 | 11.3 | 10.5 | 4.1 | 3.1 |

## Where the time goes

Two toy layers, whose modelled cost is 5 ms and 40 µs a row. Ranges are over two runs, at load 21 and 52.

| step, ms | modelled | 1 thread | 2 | 4 |
|---|---|---|---|---|
| 100 sequences of 850 cells, 1 row each | 9 | 12.2-13.3 | 6.4-11.5 | 5.3-6.8 |
| the same, 3 rows each | 17 | 15.7-17.0 | 12.3-16.1 | 7.9-8.4 |
| 20 sequences of 850, 16 rows each | 17.8 | 7.8-8.5 | 6.7-6.8 | 4.2-4.9 |
| 256 rows after 850 cells | 15.2 | 4.7-6.0 | 3.6-4.1 | 2.9-3.1 |
| 20 sequences of 6,000, 3 rows each | 7.4 | 17.2-19.1 | 13.8-15.1 | 9.3-11.0 |
| 256 rows after 6,000 cells | 15.2 | 18.9-22.4 | 12.4-16.4 | 8.5-12.1 |
| sampling 300 rows with `top_p` | | 4.9-5.4 | 3.7-4.8 | 2.6-3.7 |

**A step is bound by memory, and costs by the sequence more than by the row.** Each sequence's cache is read
once, 1 KB a cell, at about the rate at which a core can stream. Steps of many sequences need three or four
threads to stay under the modelled cost, and steps of many 6,000-cell sequences did not stay under it.

With 330,000 live cells and a guess head's plane the process held 0.9 GB. The kernels compile in 20 s the first
time and load in 0.8 s afterwards. A one-row `run` of a tiny model takes 16 µs, Python included.

Eight layers of SmolLM2-135M are 113 MB in single precision. One row takes 15.4, 6.1 and 5.8 ms on 1, 2 and 4
threads, which is again the speed of memory; 30 rows take 25.7, 16.9 and 9.6 ms.

## What else was tried

Prefetching in attention, for one layer of 100 cold sequences on one thread:

| prefetch | ms |
|---|---|
| none | 10.3 |
| **keys 2 pages ahead while scoring, values 4 ahead while summing** | **6.4** |
| three times as far | 7.0 |
| twice as far, and touching a page 12 ahead for the TLB | 7.0 |
| a page's values along with its keys | 8.2 |

We had guessed that address translation was the cost, and that the last two would win.

- Prefetching the next panel of weights during the present one gained at most a fifth on 12 to 128 rows and lost
  up to 8% on one. It was not worth its index arithmetic.
- Importing `ml_dtypes`, which the safetensors library needs for bfloat16, took 0.95 s of every node's start.
  We read those tensors ourselves.
