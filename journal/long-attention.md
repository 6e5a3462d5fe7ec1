# Attention over 32,000 tokens, on all threads, with the same bits

*Its floats have since become [integers](integer-attention.md).*

**The problem.** Our attention kernel divided its work between threads by KV head. One stream of Gemma 3 270M has one KV
head, and Qwen3 30B-A3B has four, so at long contexts most threads had nothing to do just when there was most to read.
The usual cure, flash-decoding, cuts the context into as many pieces as there are threads. But then the result's bits
depend on the thread count and the batch, and [ours may not](exact-arithmetic.md).

**The choice.** Cut the context at fixed positions, every 512 tokens, whether or not anything runs in parallel. Each
segment gets a softmax of its own, and the segments are merged in order. Prefill, a draft tree and a single decode all
do exactly this, so they agree. The cut is by *position*, and not by place in the KV cache: a draft that is stored
further along, behind other branches, is still summed in its own position's segment.

```
positions    0 ...... 511 | 512 ..... 1023 | 1024 .. 1300        any thread may take any segment
each gives   a maximum, a sum of exponentials, and a sum of values
merged       (first + second) + third                            always in this order
```

The cut has a second use. A segment's keys and values for one head are 256 KB, so they stay in a core's cache while all
the queries of 16 rows pass over them. A sliding window only changes which segments a query has, and where its first one
starts.

The toy's segment is its whole context. One segment is the old arithmetic, so its bits are unchanged.

## What it costs

These are milliseconds for one whole layer of Llama 8B and of the 30B, on a 32-core Zen 5 virtual machine **while it was
busy** (load 50, so eight threads did not have eight cores). `python -m experiments.large_models.kernels layers` prints
this. The figures for 64 rows are single runs.

| | 8B, 1 thread | 8 | 30B, 1 thread | 8 |
|---|---|---|---|---|
| one row, at a context of 96 | 6.4 | 2.6 | 1.4 | 0.6 |
| one row, at 32,000 | 11.4 | 5.3 | 6.6 | 2.1 |
| 64 rows, at no context | 103 | 20 | 29 | 6.2 |
| 64 rows, at 32,000 | 283 | 66 | 283 | 50 |

On a prompt, attention runs at 150 to 175 GFLOP/s on a core, of about 230 that it has. For one row it is bound by
memory, at 14 to 20 GB/s on a core. Past about 3,000 tokens for the 30B, and 9,000 for the 8B, a prompt row's attention
costs more than all its matrices.

Gemma 3 270M, on four stages of two threads with [four cities' delays](README.md#the-setup-behind-the-figures), read a
prompt of 32,000 tokens and wrote 64 more in 42 s. They were the unsplit model's tokens. A four-token request that
arrived in the middle took 1.0 s.

## A wrong guess about memory

A core streams weights at 32 GB/s, but the KV cache at 20. We blamed the pages, since one head's keys lie in 4 KB pieces
far apart, and were about to lay the cache out head by head. A throwaway test of the inner loops alone, on one core,
said no:

| GB/s | scoring keys | summing values |
|---|---|---|
| **pages, as built** | 23.8 | 21.4 |
| head by head | 24.7 | 22.8 |
| one unbroken array | 24.2 | 22.2 |
| pages, without prefetching | 15.2 | 11.0 |
| everything in the processor's cache | 53 | 53 |

The layout hardly matters, and a page that holds all its layers is much simpler to share and to mirror. We kept one
precaution, which we did not measure: a page has room for an odd number of heads. The 8B's would otherwise be exactly
2 MB, and a segment's 32 pages would compete for the same 16 ways of cache.

## Not done

- Integer or bfloat16 dot products would double a prompt's attention. The bfloat16 instruction rounds in a way that AVX2
  cannot cheaply copy. Sixteen-bit integers would be exact, but need a scale for each key.
- Sliding-window layers keep keys and values that they will never read again: five sixths of Gemma's KV cache at long
  contexts. Freeing them needs pages for each kind of layer, and a prefix cache that knows when a prefix has become
  unusable.
