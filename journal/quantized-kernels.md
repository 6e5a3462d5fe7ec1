# Quantized kernels that give the same bits everywhere

*The arithmetic stands. The tiles' shapes and prefetching have [since changed](kernels-at-the-limit.md).*

**The problem.** Relay turned every weight into float32, so an 8B took eight times its file and ran at a fraction of llama.cpp's speed.
ggml's kernels were no way out: their bits change with the batch, and Relay's output may not.

**The choice.** We keep weights as they are stored, round each 32 inputs to int8, and generate the inner loop for each type and
processor when a model is loaded. A block's dot product is then an exact integer, whatever instruction computes it.
One core multiplies Q4_K at 510 to 610 GOP/s with VNNI, of about 670 that this arithmetic allows. Perplexity is within
0.2% of llama.cpp's. The toy's bits did not change.

Unless a figure says otherwise, it is from a 32-core Zen 5 virtual machine **while it was busy** (load 30 to 70).
`experiments/large_models/kernels.py` prints the two tables of GOP/s, whose columns were taken in turns.
The other figures came from small changes to the code that we did not keep.

## The arithmetic

In all eight quantized types a weight is `scale * (level - offset) + minimum`. For one output and one row:

```
for each block of 32 inputs, in order:
    unit  = max |x| / 127                   # of this row's block alone
    whole = round(x / unit)                 # int8
    value = sum(whole * (level - offset))   # an integer: exact in any order
    value = value * scale + sum(whole) * minimum
    total = value * unit + total            # one fused multiply-add
```

Only the last two lines round, and their order is fixed. A vector's lanes are 32 different outputs, so nothing is summed
across lanes, and the width of a register cannot matter. F16 and BF16 weights are widened, and use the float32 chain that
the toy always had.

`tests/model/specification.py` says this, and the rest of a layer, in NumPy. Tests hold whole layers to it **bit for bit**,
with VNNI, AVX2 and baseline x86-64 code, which has neither fused multiply-adds nor float16 instructions.

A mixture of experts sorts a step's rows by expert, so that each expert is read once. Each row then adds up its own
experts in the order of their scores. The sorting never reaches a sum.

What the rounding costs, in perplexity over four chunks of 2,048 tokens:

| | all float32 | int8 inputs | and 16-bit rows and KV cache |
|---|---|---|---|
| SmolLM2-135M, Q4_1 | 10.248 | 10.289 | 10.289 |
| Gemma 3 270M, Q4_K_M | 10.412 | 10.431 | 10.426 |

Rows are rounded to 16 bits after **every** layer, since a stage may end at any. They are bfloat16 and not float16, because
Gemma's reach 81,920 and float16 ends at 65,504. Keys and values are small, and take the finer float16.

## Generated tiles, not C and not Numba

A *tile* is the innermost loop: four rows by 32 outputs, with the sums in registers. Eleven types, three paths and one
to four rows make well over a hundred of them.

- **C** would need a compiler at install time, or a wheel for each platform.
- **Inside a Numba kernel,** as the prototype had it, every tile is compiled by everyone, and again in each kernel that
  calls it. Kernels that take arrays of each type multiply the same way.
- **So tiles are LLVM IR,** written by about 200 lines of Python from a type's description (`backend/tiles/`), and kernels
  call them by address. A type takes 0.15 to 0.3 s to compile, only if the model has it, and needs no cache. One process
  can hold all three paths, so comparing them is an ordinary test. Q5_1, which nobody had asked for, took a few lines.

| GOP/s on one core, 96 rows | VNNI | AVX2 | portable, compiled for AVX2 |
|---|---|---|---|
| Q4_K | 511 | 214 | 46 |
| Q5_K | 468 | 176 | 40 |
| Q6_K | 418 | 142 | 35 |
| Q4_0 | 551 | 221 | 47 |
| Q8_0 | 408 | 112 | 35 |
| BF16 | 201 | 103 | 105 |

AVX2's byte multiply saturates at 16 bits. The prototype widened after each one, and gave up on Q8_0; it reached about 117
and 37 GOP/s a core. But a 4-bit level times an input, twice, is at most 3,810, so a whole block's eight results can be
summed before they are widened. Five bits allow four, and six bits two. Q8_0 is taken as two 4-bit halves.

Everything else is still Numba, and takes about 57 s of processor time to compile, the drafter and the draft tree
included. Those three parts now compile side by side, in 29 s. Doing so showed a hazard in Numba's cache: two processes can
take the same file number for different code. We name the files for their keys instead.

## What lost

**Larger tiles.** We expected eight rows to win for eight streams, since the weights are then unpacked once.

| rows by lanes, GOP/s | 3 x 32 | **4 x 32** | 6 x 32 | 8 x 32 | 8 x 16 |
|---|---|---|---|---|---|
| Q4_K, 8 rows | 504 | 554 | 538 | 565 | 530 |
| Q4_K, 96 rows | 538 | 571 | 584 | 583 | 542 |
| Q6_K, 96 rows | 435 | 476 | 444 | 434 | 457 |

Unpacking runs beside the multiplies, on other pipes, so there was little to save. With weights streaming from memory, eight
rows gained 3 to 13% on a batch of eight and lost up to 25% on an expert's short rows at 32. They would also more than triple the
code to compile at each start.

**One scale for 256 inputs,** as ggml has. A block costs us eleven multiplies: eight for the dot product and three to
scale it. With two of those three simply deleted, the tile ran 23% faster. A real version pays about half of that back once
a group. It would also need a second form of input, for widths such as SmolLM2's 576, and ggml's error is 0.69% where ours is
0.53%. We did not build it. It is where the next tenth is.

**Tuning the prefetch.** Distances of 2 to 16 KB, and each level of cache, were run three times on eight cores of a quiet
machine. One row through a layer of the 8B took 1.6 to 2.2 ms with any of them, and the runs differed more than the settings.

## Keeping memory busy

One row through the 8B is bound by memory: a layer took 1.5 ms on eight cores, and merely reading its bytes took 1.3. Eight rows took 2.35 ms,
though their arithmetic needs only 0.8. The reason is that a panel of weights is used by two tiles in turn. The first waits for memory, and while
the second computes from the cache, memory is idle.

**So each tile now prefetches its share of the next panel, and all prefetches go to the first-level cache.** The table gives a layer's time over
the old code's, in two separate runs. The machine was busy, and where the host put its cores changed the bandwidth twofold from one minute to the next.
So the variants ran as processes that took turns step by step, and each figure is the median of 120 or 150 paired ratios.

| time over the old code's | 1 row | 8 rows | 32 rows |
|---|---|---|---|
| prefetch to the first-level cache, nothing else | 0.97 | 0.95 | 0.97 |
| the next panel, to the second-level cache, each thread claiming its work one panel ahead | 1.01 | 0.96 | 0.98 |
| that, to the first-level cache | 0.98, 0.98 | 0.86, 0.90 | 0.95, 0.96 |
| **the next panel only within a thread's claim, to the first-level cache** | 0.94, 0.97 | 0.91, 0.93 | 0.95, 0.95 |
| reading the bytes and nothing more | 0.85 | 0.52 | 0.20 |

Claiming ahead (commit "Spread the prefetch of the next panel over all of a panel's tiles") is best for eight rows. But a thread that holds two
panels finishes later than the others, which costs a single stream, and that is where Relay is closest to llama.cpp.

We expected a quarter off eight rows, and got under a tenth. Some of the rest is outside the products: attention, norms and writing keys take
0.2 ms of eight rows' time. Tiles of eight rows, other distances ahead, sharing out the norms, and helper threads that stay awake longer each changed
less than 4%. Our earlier finding that the level of cache made no difference was wrong: unpaired runs were too noisy to show it.

## Small steps cost more than any kernel

With the kernels done, an 8-layer cut of the 30B mixture read prompts at 900 tokens a second over HTTP, and at 2,200 alone.
The scheduler was running steps of 18 to 20 rows, even with 32 streams waiting. It fits a line to a step's cost, and sizes steps
by the line's intercept. But a mixture's cost is a curve. One row reads 8 experts and 32 rows read nearly all 128, and only
beyond that do rows share a read. Measured on small steps, the line says that larger ones would gain nothing.

So the backend now tells the scheduler how many rows make an efficient step: 64, or 32 for each expert, and never more than a
second's worth. Tokens a second over HTTP on eight threads, in single runs:

| | 8 streams | 32 streams | a prompt of 512 | of 4,096 |
|---|---|---|---|---|
| steps from the fitted line | 161 | 188 | 861 | 903 |
| with the floor | 265 | 442 | 1,851 | 1,165 |
| with the floor in rows weighed by their context | | | 2,067 | 1,680 |

## Starting

The `gguf` library makes a NumPy array of every token, which took 8 s. Our own 80-line parser takes 0.35 s.

Packing is NumPy, at about 1.5 ns a weight: 37 s for the 8B's first load on the busy machine, writing 5 GB included. The result is kept,
a file for each tensor, named for the SHA-256 of the stored bytes and for what `pack` makes of a fixed sample. So neither a
changed model nor a changed layout can meet an old file, and there is no version number to forget. Each file is checksummed as
it is mapped, which also brings it into memory. A second `relay serve` of the 8B answered after 8.3 s.

`relay serve` also checksummed the whole file at every start, for the machines that might join, which took most of the 30B's 15 s on a slower
processor. Those checksums are now kept beside the tensors' hashes. Nodes also hand back the memory that building a tokenizer leaves in glibc's
heap, about 100 MB each.

The same hashes name the model. A machine that fetches only its own layers is given the list, has the same fingerprint as one that
holds everything, and checks each tensor as it reads it. Hashing a sample of each tensor would have needed no list, but
would pass a file that is damaged in the middle.

Linux maps a file in huge pages only if it was written in whole ones, so we write it so. We could not show a gain: one row through a
layer of the 8B took 1.8 to 2.6 ms so, 2.4 to 3.4 in small pages, but also 2.0 to 3.5 in anonymous huge pages.
