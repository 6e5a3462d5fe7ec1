# The runs behind the figures for models

[Performance](../docs/performance.md#beside-llamacpp) and [Models](../docs/models.md) give the results. This entry has every run beside llama.cpp, and the checks of quality and of tokenizers.

Mixtral, Devstral 2, Gemma 4, the hybrid models and the large open ones are checked against llama.cpp on files that its own converter wrote. `python -m experiments.converter_oracle LLAMA_CPP` remakes those.

## Beside llama.cpp

On eight cores with VNNI, Relay served 8 or 32 streams 1.5 to 2.2 times as fast as `llama-server`, and read prompts 1.2 to
2.1 times as fast. **For one stream the two are about level:** 0.92 on the 8B and 1.14 on the 30B, with runs that differ by
more than that.

![Tokens a second of Relay and llama.cpp, in five cases on two models](../docs/plots/beside-llama-cpp.png)

| tokens a second | server | 1 stream | 8 streams | 32 streams | prompt of 512 | of 4,096 |
|---|---|---|---|---|---|---|
| Llama 8B | Relay | 20.8, 14.3, 18.2 | 79.7, 103.5, 84.9 | 154.0, 163.4, 145.5 | 208.8, 238.7, 218.3 | 181.3, 198.9, 200.6 |
| | llama.cpp | 15.6, 17.3, 13.9 | 37.9, 38.6, 38.1 | 64.2, 69.1, 60.9 | 90.2, 104.5, 97.7 | 85.9, 87.2, 84.1 |
| | llama.cpp `--no-repack` | 23.6, 19.1, 19.7 | 36.4, 36.0, 35.3 | 89.6, 93.1, 75.8 | 187.6, 176.9, 164.5 | 144.4, 127.6, 115.8 |
| Qwen3 30B-A3B | Relay | 32.8, 41.1, 26.5 | 64.0, 70.1, 44.4 | 93.3, 114.4, 99.8 | 384.0, 550.8, 431.5 | 269.9, 315.1, 266.5 |
| | llama.cpp | 22.4, 27.4, 27.0 | 37.5, 41.3, 45.5 | 58.2, 63.5, 63.4 | 110.3, 115.6, 140.0 | 90.7, 82.2, 78.3 |
| | llama.cpp `--no-repack` | 28.8, 35.1, 19.5 | 42.7, 45.0, 34.0 | 57.0, 54.9, 53.4 | 212.7, 201.1, 208.3 | 133.2, 111.3, 126.4 |

| Relay's median over llama.cpp's better one | 1 stream | 8 streams | 32 streams | prompt of 512 | of 4,096 |
|---|---|---|---|---|---|
| Llama 8B (target) | 0.92 (0.9) | 2.23 (2) | 1.72 (1.5) | 1.23 (1.1) | 1.56 (1.1) |
| Qwen3 30B-A3B (target 0.9) | 1.14 | 1.50 | 1.57 | 2.07 | 2.13 |

Every median meets its target. But the 8B's one stream passes narrowly: round by round it gave **0.88, 0.75** and 0.92. One
stream is bound by memory bandwidth, which on this virtual machine changes with where the host puts its cores.

| | file, GB | resident, GB | llama.cpp's; with `--no-repack` | later starts, s | llama.cpp's; with `--no-repack` |
|---|---|---|---|---|---|
| Llama 8B | 4.92 | 6.93, 6.85, 6.85 | 9.63; 6.27 | 8.7, 6.8, 8.3 | 4.5; 1.8 |
| Qwen3 30B-A3B | 18.56 | 20.71, 20.58, 20.65 | 33.70; 19.62 | 12.0, 8.0, 7.9 | 14.0; 2.9 |

Memory is that of all processes after the last case, and includes the prefix cache's pages from the earlier ones. Our bound
is 1.3 times the file plus the KV cache in use, which for the 8B's last case is 6.97 GB. A first start also packs the
weights, which took 31 s for the 8B on a busy machine.

**Conditions.** Relay as of `bccfd8d`, and the llama.cpp in llama-cpp-python 0.3.38, built for the processor. Q4_K_M with random
weights, over HTTP, with no speculation. The servers took turns, three times each. The machine was a 32-CPU virtual AMD EPYC
(Zen 5). **The two models ran side by side,** on CPUs 0 to 7 and 16 to 23, and so shared memory bandwidth. Nothing else ran
but a few short jobs on one core. All files were already in memory, so no start read a disk. No other settings of llama.cpp
were tried. All 258 of Relay's outputs equal the reference.

```sh
python -m experiments.large_models.random_gguf llama-8b LLAMA_CPP/models MODEL.gguf  # Or qwen3-30b-a3b, qwen3.6-35b-a3b.
python -m experiments.large_models.compare MODEL.gguf LLAMA_CPP/build/bin/llama-server --llama= --llama=--no-repack
python -m experiments.large_models.plot  # From the first table.
```

### Qwen3.6-35B-A3B

These are of `917b82c`, on a virtual machine of 8 cores with VNNI that ran nothing else, in three alternating rounds. The commands
are those above, with `--relay='--memory-gb 30' --cases 1x128 32x64 4096`.

| tokens a second | 1 stream | 32 streams | prompt of 4,096 |
|---|---|---|---|
| Relay | 17.1, 18.8, 19.7 | 59.1, 56.3, 63.0 | 300, 262, 265 |
| llama.cpp | 14.7, 13.7, 14.4 | 31.1, 32.0, 32.9 | 82, 92, 78 |
| llama.cpp `--no-repack` | 14.4, 14.1, 13.4 | 28.8, 30.6, 30.3 | 117, 121, 112 |
| median over the better median (target) | 1.31 (0.9) | 1.85 (1.5) | 2.28 (1.1) |

Relay held 24.5 GB, which is 1.16 times the file. With repacking, llama.cpp filled the machine's 32 GB, which may have slowed it.
On 16 of the 40 layers, where memory was ample, the ratios were 1.15, 2.47 and 2.40. Only that run's outputs were compared with the
reference, and all 102 were equal.

### With AVX2 alone

These are one or two runs each, of `76b8b3c`, on a quiet Zen 3 machine and otherwise as above. Relay's medians over
llama.cpp's better ones were **0.87**, 2.73, 1.63, 1.12 and 1.15 on the 8B, and 0.91, 1.88, 2.03, 1.96 and 1.86 on the 30B.

| AVX2, tokens a second | server | 1 stream | 8 streams | 32 streams | prompt of 512 | of 4,096 |
|---|---|---|---|---|---|---|
| Llama 8B | Relay | 9.9, 11.1 | 40.7, 37.5 | 49.3, 42.9 | 70.0, 59.8 | 58.4, 54.0 |
| | llama.cpp | 8.1 | 14.3 | 24.4 | 32.2 | 25.5 |
| | llama.cpp `--no-repack` | 12.1 | 12.3 | 28.2 | 57.8 | 49.0 |
| Qwen3 30B-A3B | Relay | 15.5, 19.0 | 42.3, 41.0 | 73.8, 62.1 | 152.0, 142.7 | 94.5, 87.8 |
| | llama.cpp | 18.0, 20.0 | 20.5, 23.7 | 33.2, 33.9 | 57.7, 79.3 | 37.4, 43.7 |
| | llama.cpp `--no-repack` | 15.8 | 21.0 | 31.6 | 75.0 | 49.0 |

## The large open models

With random weights at the real widths, with all the experts and no speculation, in alternating rounds on virtual machines of 8 cores with VNNI.
Each cell has Relay's tokens a second, then `llama-server`'s at the better of its settings, and then the ratio of their medians.

| | layers | 1 stream | 32 streams | prompt of 4,096 |
|---|---|---|---|---|
| gpt-oss-20b | all 24 | 20.3, 19.4, 21.7<br>17.6, 17.2, 15.5<br>**1.18** | 124, 121, 128<br>31, 32, 30<br>**4.04** | 287, 282, 273<br>42, 43, 40<br>**6.78** |
| GLM-4.6 | 4 | 42.7, 37.9, 43.8<br>38.9, 40.2, 36.5<br>**1.10** | 232, 223, 245<br>118, 117, 117<br>**1.98** | 599, 606, 596<br>328, 311, 319<br>**1.88** |
| MiniMax M2 | 4 | 63.1, 60.1<br>63.1, 58.9, 60.7<br>**0.99** | 308, 295<br>159, 152, 171<br>**1.88** | 1,249, 1,360<br>587, 555, 653<br>**2.26** |
| DeepSeek V3 | 2 | 39.7, 35.5<br>35.3, 36.3<br>**1.05** | 233, 226<br>135, 131<br>**1.73** | 398, 382<br>125, 123<br>**3.14** |
| Kimi K2 | 2 | 35.3, 39.2, 35.2<br>32.7, 38.8, 37.8<br>**0.94** | 208, 203, 197<br>121, 112, 119<br>**1.70** | 472, 428, 415<br>194, 201, 203<br>**2.13** |

The targets were 0.9, 1.5 and 1.1 for gpt-oss, and 0.8 for the others. All 476 of Relay's outputs equal the reference. Of MiniMax's first round
with Relay we kept only its part in the medians. The first layer of GLM, DeepSeek and Kimi is dense, and with so few layers the output matrix is much of one
stream's time. **One stream is level at best, and Kimi's has also measured 0.64:** see [the earlier runs](large-open-models.md#earlier-runs).
The first three rows are of `d93b1b0` and the others of `9b8a997`.

```sh
python -m experiments.large_models.random_families kimi-k2 LLAMA_CPP/models MODEL.gguf --layers 2
python -m experiments.large_models.compare MODEL.gguf LLAMA_CPP/build/bin/llama-server --llama= --llama=--no-repack \
    --relay='--memory-gb 30' --cases 1x128 32x64 4096
```

## Starting a large model

| role | disk | first start | later starts |
|---|---|---|---|
| `relay serve` | The model, and its own layers packed | Reads the model twice, for checksums. Then packs its layers. | Reads its packed layers once |
| `relay join` | Its own layers; while it packs, up to three layers more | Fetches its layers, then packs them | Reads its packed layers once |
| `relay join --model COPY` | That copy, and its own layers packed | Reads the copy once, to check it. Then packs its layers. | Checks the copy again, and reads its packed layers |
| `relay join --gateway` | The whole model, since it serves joiners, and its own layers packed | Fetches the model | As with `--model` |

The first and last stages also keep the embedding or the output matrix, twice. Every joiner fetches whatever in the files is no
layer, such as an MTP head, which is as large as one. Packing reads one expert at a time, so it needs little memory.

Four layers of DeepSeek V3's shape (22 GB, the most that our machines' disks hold) were served by four machines of 8 cores, with `harbourline`'s
delays and 0.1% loss. The first took 9 s for its checksums, with the file in memory. Perth fetched its 7.5 GB from Sydney in about 3 minutes, packed it in 35 s,
and then had 8.2 GB on disk, of which 0.9 GB is a layer that workers time themselves on. **So a stage of 100 GB would take about 45 minutes over such a link:**
copy the files there first if you have a quicker way. No whole model of over 22 GB has been started.

Perth's processes were then killed under six streams, and started again 5 s later. The ring served again after 27 s, and **all six streams of 160 tokens
equal the unsplit model's,** which was run on another machine.

```sh
python -m experiments.large_models.random_families deepseek-v3 LLAMA_CPP/models MODEL.gguf --layers 4
relay serve MODEL.gguf --sites sydney,melbourne,perth,brisbane --speculation off --stall-s 600 --kv-disk-gb 0  # And three joins.
python -m experiments.large_models.killed_stage http://HOST:8000 RECORD
python -m experiments.large_models.speed --check RECORD --model MODEL.gguf
```

`--stall-s` is 60 by default, which is less than a replacement takes to fetch or pack such layers. Streams wait for one that is
loading, [up to 12 minutes](../docs/guarantees.md). Raise it if they should wait longer.

## Sparse attention

In DeepSeek V3.2 and GLM-5, a small *indexer* chooses the 2,048 keys that a row attends to. The choice depends on the row's path alone, and of equal scores the earlier key wins.
The KV cache takes 79 KB a token for DeepSeek V3.2 and 100 KB for GLM-5, with the indexer's keys.

| ms for one row in one layer of DeepSeek V3.2, after | 2,048 tokens | 8,192 | 32,768 | 131,072 |
|---|---|---|---|---|
| its sparse attention | 4.3 | 4.1 | 4.7 | 8.0 |
| DeepSeek V3's dense attention | 3.4 | 12 | 46 | 209 |

That is on two threads of an Ice Lake Xeon, by `python -m experiments.sparse_attention`. [The journal](sparse-attention.md) has the design, whose code is now [a patch](unreleased-features.md).

- From GLM-5.2 on, most layers use the choice of an earlier one, and a stage begins only at a layer with an indexer. So a ring has at most 21 stages, and a machine must hold four layers.
- DeepSeek V3.2 has no chat template, so Relay brings one that writes what DeepSeek's program does. It thinks only if the request asks.
- Kimi K2.5's own code describes tools in TypeScript. Relay gives them in JSON, which its template falls back to.

## Memory and disk, in detail

- **Weights** take what they take in the file, and at most 4% more; IQ3_S takes 25% more. A worker reads only its own layers.
- **The KV cache** is 16-bit integers by default, and takes memory only as pages are written. An 8B Llama's is 130 KB a token over all
  layers, and 8.5 KB more for each stage. A layer with a sliding window keeps only its window, and for the prefix cache
  the 4,096 tokens before it. The planner allows it a third of what another layer takes, or more for a window over
  about 300 tokens. A short stream then counts as up to 1,024 tokens, and as 480 for gpt-oss.
- **Rows between stages** are bfloat16: twice the model's width, in bytes. Models no wider than 128, such as the
  toy, keep rows and the KV cache in float32.
- **On disk,** a worker keeps its layers packed for the kernels in `~/.cache/relay/weights` (it heeds `XDG_CACHE_HOME`),
  and maps them at its next start. Workers on one machine share that memory. A file there is named for the hash of its
  tensor and of the code that packed it, and checked when it is mapped, so it cannot be stale or damaged. Files that no worker has had in use for two
  weeks are deleted, and you may delete any at any time. With under 2 GB of disk to spare, weights are packed into memory at each start instead.
  A joiner deletes what it fetched of each layer once that is packed, so it keeps one copy.

`backend/footprint.py` has the exact figures, which the planner uses.

## Hybrid models

Three layers in four of Qwen3.5 and Qwen3-Next are recurrent: they keep a *state* in place of a KV cache. Every promise holds
for them, with drafts of any depth. [The journal](recurrent-states.md) says how. What you will notice:

- **The prefix cache hits at multiples of 480 tokens,** where a state was saved. A turn may rewrite up to the last 4,096 tokens
  of the one before, and then recomputes fewer than 512 that it had already sent. For Qwen3.6-35B-A3B those states take 660 MB
  a conversation, over all stages. Idle ones get 45% of the room for states, so that bound needs about 90,000 tokens of
  cache for each conversation. With less, each keeps its newest state longest, which serves a turn that rewrites nothing.
- **A short stream counts as up to 12,000 tokens** of the 35B's cache, for its three states. The planner allows a recurrent layer
  a third of what an attention layer takes, so the 35B is planned at 41 KB a token, of which its keys and values are 21 KB.

## The same tokens on every processor

Products use AVX-512 VNNI where there is some, else AVX2, else portable code. All three give the same bits, so a ring may
mix them. [The journal](kernels-at-the-limit.md) has their speeds. On ARM they use `sdot` where there is one, also with the same
bits. That has run only under qemu, so its speed is unmeasured. To run the AVX2
path on a newer processor:

```sh
export NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx,+avx2,+fma,+f16c,+sse4.2
```

Tokens are not llama.cpp's, whose own change with its batch. The quality is the same:

| perplexity, 12 chunks of 2,048 tokens | Relay | llama.cpp | |
|---|---|---|---|
| SmolLM2-135M-Instruct, Q4_1 | 10.352 | 10.354 | -0.02% |
| Gemma 3 270M, Q4_K_M | 10.778 | 10.793 | -0.14% |

```sh
python experiments/real_model/perplexity.py MODEL.gguf LLAMA_CPP/build/bin/llama-perplexity
```

With `--quantize TYPE --chunks 6`, llama.cpp first quantizes the model anew. These models' widths let only a few matrices take
the types that have blocks of 256: 20% of SmolLM2's weights and 13% of Gemma's.

| Relay's perplexity against llama.cpp's | IQ4_XS | IQ4_NL | IQ3_S | Q3_K | Q2_K |
|---|---|---|---|---|---|
| SmolLM2 | -0.67% | -0.03% | -0.63% | -0.78% | **-2.48%** |
| Gemma 3 | -0.37% | +0.07% | -0.53% | -0.20% | -0.98% |

SmolLM2 in Q2_K misses our bound of 1%, on the better side: 59.29 against 60.79. Given the same weights widened to F32,
llama.cpp also gets 59.29. It rounds inputs in blocks of 256 for these types, and Relay in blocks of 32.

## Tokenizers

A folder's tokenizer is its `tokenizer.json`, with any further tokens that `tokenizer_config.json` declares. As a model loads, each token's
text is checked against the tokenizer's own decoding, and a decoder that Relay cannot follow is refused. An added word such as `café`, which a
byte-level decoder garbles, is spelled as it is read.

In either format, a turn ends at any token that the files name as an end, and at any of the usual ones that the vocabulary has, such as
`<|im_end|>`, `<|endoftext|>` and `<eos>`. `model/end_tokens.py` lists those.

A GGUF file names its tokenizer rather than holding it, so Relay rebuilds it, and refuses kinds that it does not know.
Those of Llama 3 (`llama-bpe`), Llama 2 (SentencePiece), Qwen2, Qwen3.5, Gemma 4 and GPT-2 were checked on the real vocabularies that llama.cpp
tests with. All gave the expected tokens for every text, and spelled each back exactly. (Qwen3.5's is checked without its NFC
step, which `transformers` and Relay take and llama.cpp does not.) Gemma 3's gave
llama.cpp's tokens for a text of 3,459.

We have no real vocabulary of gpt-oss (`gpt-4o`), `glm4`, `minimax-m2`, `deepseek-v3`, `kimi-k2` or Mistral's `tekken`. Each was given Llama 3's,
and then split a text of 1,800 tokens as llama.cpp does, but for two things in which we follow the models' own tokenizers: gpt-oss and Kimi
take a word whole if it is a token, and Kimi splits before a capital. Kimi's folders are read with their `tiktoken.model`.

```sh
pip download --no-deps --no-binary llama-cpp-python llama-cpp-python==0.3.38
tar xzf llama_cpp_python-0.3.38.tar.gz
python experiments/gguf_vocabularies.py llama_cpp_python-0.3.38/vendor/llama.cpp/models  # With llama.cpp built there.
```
