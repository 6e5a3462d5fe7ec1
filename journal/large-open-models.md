# The large open models

**gpt-oss, GLM, MiniMax, DeepSeek and Kimi are options of the one layer, and only latent attention needed a new mixer.** That mixer is
the ordinary attention kernel with one wide key head, so pages, trees, the prefix cache and failover needed no change. Every family is
level with llama.cpp for one stream and faster for batches and prompts ([figures](model-runs.md#the-large-open-models)). None has met trained weights.

The models that people split across machines are mixtures of experts of 100B and more, and Relay loaded none of the leading ones.

## Latent attention

A row's bits may not depend on its batch. So we cannot do as GPU servers do, and expand the cache into keys and values for a prompt
while leaving it compressed for decoding: there must be one formula. We chose the compressed one. It costs DeepSeek 139,000 multiply-adds for
each cached position, against 41,000, but expanding a position costs 17 million, which decoding would pay at every step.

| DeepSeek V3's cache, for a layer and a token | bytes | |
|---|---|---|
| Expanded | 82,000 | Not built |
| The latent as keys and again as values | 2,312 | **Chosen** |
| The latent once | 1,156 | Not built |

Keys lie dimension by dimension and values slot by slot, so that each is read in whole vectors. One copy would need a transposition in the
kernel, and a second layout in everything that moves slots. Two copies are 141 KB a token, beside 406 GB of weights.

The latent and the rotated key share one 16-bit scale. At first we cached the latent after its norm's gains, and a review showed that
with gains of 0.03 and rotated keys of 200, which real models may have, logits were 5% off. It is now cached before them.

The matrices that each head has of its own run as experts, with each row routed to all of them. With one key head a single stream would have been
one task for each 512 positions, so heads are shared out in groups of 16. That cannot change a bit, since each head is computed alone.

## What needed no kernel

- **YaRN** is a divisor for each frequency, which Llama 3's files already gave us, and a gain on the scores. It is worked out as the model is opened.
- **A sink** adds one term to the softmax's total, after the segments are merged.
- **Biases** moved into the product's tile, which then serves attention, routers and experts alike. Qwen2's bits are unchanged.
- **MXFP4** is a table of 16 levels, as IQ4 is, with a byte for its scale. On one core it streams 30 GB/s, as Q4_0 and Q4_K do.
- **FP8** is rounded to Q8_0 as it loads, which moves a weight by under 1%. A kernel for it would multiply floats, and lose the integer dot products.

## Files

A part of a fused tensor was a list of byte ranges. gpt-oss interleaves its gates and values row by row, and its biases number by number, which
would have been 370,000 ranges a tensor. So a part is now the whole tensor with a note of which rows to take. Tensors of experts are read and packed an
expert at a time, since one of Kimi's is 3 to 5 GB, and eight load at once.

A joiner kept what it fetched, and its packed copy. It now punches holes in the first as each layer is packed. The rule that a piece is there
if its checksum says so already covers that: if the packed copy is lost, the layer is fetched again.

**What we missed at first.** A worker times a layer of random weights as it starts. For Kimi that layer was 11 GB, was packed into the cache,
and left no room there for the real ones. We found out when the reference's processes, which then shared no weights, ran out of memory. A large layer is
now timed with only some of its experts, which takes 7 s.

## Earlier runs

These are ratios to llama.cpp from before that was mended, so Relay held its experts in private memory beside a full cache.

| | 1 stream | 32 streams | prompt of 4,096 | outputs |
|---|---|---|---|---|
| DeepSeek V3, 3 layers | 1.09 | 1.94 | 2.96 | The check ran out of memory |
| Kimi K2, 2 layers | **0.64** | 1.27 | 1.77 | Likewise |
| The same again | 0.95 | 1.45 | 2.19 | Likewise |
| The same, one stream alone, 7 rounds | 1.12 | | | 7 of 7 exact |

We do not think that the fault explains the 0.64. On that machine one stream went from 22 to 40 tokens a second from round to round with Relay, and from 23 to 43 with
llama.cpp. It is bound by memory bandwidth, which a virtual machine shares.

## The planner

A windowed or recurrent layer was allowed what full attention takes. But it needs the same for a sequence of any length, so that was too much for long
ones. It now gets a third, and the cache holds it to that: fewer sequences may be open, and fewer idle windows or states are kept. A third is a choice, and
not a measurement. In the same memory gpt-oss holds 1.5 times the tokens. Qwen3.6-35B holds twice the tokens, and two thirds of the states.

## Tool calls

`openai-harmony` and `mistral-common` each serve one family, and bring their own tokenizers. Neither gives a grammar in our form, and we need the parser
and the grammar to agree. So each format is a row of marks in `tools/syntax.py`, from which both are made. Only Harmony's channels have a parser of their own.
The tests have each real template write calls, and read them back.

A grammar could not name these marks, since most are special tokens. They now count as text, as `<tool_call>` already did.

## Where llama.cpp and `transformers` disagree

We follow `transformers`. Our first comparison with llama.cpp was off by 0.4 in log-probability, and we suspected our YaRN. But this version writes `beta_fast`,
`beta_slow` and `truncate` into a file and reads none of them. For gpt-oss, which does not truncate, its middle frequencies are therefore not the model's.
Told the same values, we agree within 0.002.
