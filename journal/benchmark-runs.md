# The runs behind the figures for speculation

[Performance](../docs/performance.md) gives one figure for each claim. This entry has every run behind those, with its method, as they stood before 0.7 was released.
[Measuring](../CONTRIBUTING.md#measuring) defines the workloads, and [another entry](speed-history.md) has earlier versions' runs. Every run used real processes with encrypted links, a fresh
cluster and a real HTTP client. Speeds are tokens a second.

## Speculation on and off

The model is the toy, at two layers a stage, on 32 cores. Unless a row says otherwise, the workload is `steady` (300
streams of fresh code) and the profile is `harbourline` (four cities, 160 ms of delay round the ring). The median stream
runs **2.73 times** as fast with speculation as without, **which misses the target of 2.8.**

    relay bench --workload steady.jsonl.gz --speculation off --speculation adaptive --repeats 3

| `steady`, each run | median | slowest 1% | total | first token p99, s |
|---|---|---|---|---|
| off, on 11 cores | 5.10 | 4.93 | 1,128 | 0.55 |
| on | 13.76, 13.92, 13.99 | 10.64, 10.68, 10.81 | 2,524, 2,538, 2,548 | 0.61, 0.62, 0.73 |
| median over median | **2.73** | 2.17 | 2.25 | |
| twins (`--standby --spares 0`): off, on 13 cores; on | 5.21; 17.05 | 5.08; 13.28 | 1,143; 2,814 | 0.43; 0.52 |
| `--profile lan`: off; on | 18.16; 22.45 | 14.85; 17.11 | 3,341; 3,862 | 0.40; 0.58 |

Copying pages to the spares [costs 1.6% of that, and 3 to 5% of long prompts' first tokens](sharing-the-interpreter.md#the-result).
A ring inside one city (`lan`) is [2.8 times as fast at 20 streams](short-rings.md#what-a-ring-inside-one-city-gains), and 1.6 times at 300.

In virtual time an earlier version made 2.82, or 2.65 if a step's scheduling is not hidden inside the step. A [pruned](sparse-drafter.md) drafter, since
deleted, gave 2.96. Sustained loads, thin links and 600 streams were [last measured with that one](speed-history.md#the-fourth-version-92ee5de).

| at `6640881`, one run each, alone on its machine | median, on | slowest 1% | total | first token p99, s |
|---|---|---|---|---|
| `storm` | 29.5 | 13.0 | 2,825 | 0.44 |
| `starve` | easy requests 201; hot ones 13.3 | 11.4 | 2,546 | 0.53 |

On other such machines `9fe4d89` made 29.5 to 29.9 on `storm`, and 206 to 211 on the easy requests, so **those are 3 to 5% slower now.**
`repetitive` was not run again. It [last made 97.6](speed-history.md#the-dense-drafter-again-bbfc474), beside `9fe4d89`'s 95.5.

A tenth of `steady`'s outputs end in a loop, as do most of `repetitive`'s and of `starve`'s easy requests, which is why
those are so fast.

The four workloads are fixed files of 300 requests. They quote other people's code, so they are not in this repository;
`--workload steady` generates a similar one. Nothing was trained or tuned on them.

## Never slower than off

Relay promises that the median, the slowest 1% and total throughput are each at least 0.95 of what they are with
speculation off. The first token's p99 must be within 1.25 times off's, or within 250 ms of it.

    relay bench --workload steady.jsonl.gz --profile lan --parallel 4      # and the other workloads and profiles
    relay bench --workload steady.jsonl.gz --streams 20 --concurrency 1    # a lone stream

That is with any drafter, context and cache: [speculation stops](../docs/architecture.md#when-speculation-stops) when it does not pay. `python -m tests.simulator.floor 0:100`
draws such cases in virtual time, and [one of 520 missed, at 0.946](bugs/f300-under-the-floor.md#what-is-left).
[Three cases with planted drafters](#planted-heads) missed before that, and have been run again only in virtual time.

At `2e91f39`, every finished run of `steady` was complete and exact, and kept both bounds. Besides `harbourline`, these ran four clusters
side by side, each on eight cores of its own. [The journal](cost-of-mending.md#other-profiles) has every figure.

| median, three runs | off | on | on over off | 0.3.0, in turn with it |
|---|---|---|---|---|
| `thin` | 4.23, 4.27, 4.18 | 7.21, 7.80, 6.96 | 1.70 | 1.77 |
| `lan` | 12.54, 12.93, 12.36 | 12.88, 13.78, 14.11 | **1.10** | 1.20 |
| `busy` | 4.68, 4.72, 4.62 | 6.99, 7.59, 6.56 | 1.49 | 1.58 |
| `near` | 8.10, 8.23, 8.16 | 11.56; two were cut off by our time limit | 1.42 | 1.38 |

**On `lan`, that version was 9% slower than 0.3.0.** `far` and `saturated` were not run.

At `92ee5de` we ran 38 cases, once each, on a machine that was **badly overloaded**
(a load of up to 205 on 32 cores). The 0.95 floor held in all of them; the closest was 0.97. **The first token's bound
failed in five:** three on `lan`, and one each on `busy` and `far`. We ran the first four once more on a quiet machine, where
they kept both bounds; the first token's p99, off and on, was 0.43 and 0.47 s, 0.21 and 0.27, 0.29 and 0.33, and 3.42 and 3.48.
`far`, and the rest of the grid, have **not been run on a quiet machine since `9fe4d89`**. In virtual time
all 40 cases keep both bounds. [The journal](real-time.md#the-floor-on-an-overloaded-machine) has every case.

## With packets lost

Losing packets costs no speed, since [parity mends them](lossy-links.md). This is `steady` on real 1,500-byte packets, at
`76b8b3c`, with one run each. [The journal](lossy-links.md) has more cases, separate machines, and TCP's
figures.

    sudo .venv/bin/relay bench --packets --profile harbourline,loss_percent=1

| packets lost on every link | none | 0.1% | 1% | 1%, four at a time | 5% |
|---|---|---|---|---|---|
| median, off | 5.10 | 5.10 | 5.09 | 5.10 | 5.11 |
| median, on | 14.34 | 14.32 | 14.50 | 14.47 | 14.38 |

## A 30B on four machines that could not hold it

The model has the shape of Qwen3-Coder-30B-A3B, in Q4_K_M with random weights, and takes 18.6 GB. It ran on four virtual
machines of 4 cores (AMD EPYC, with VNNI) and 16 GB. They had `harbourline`'s delays and 1,500-byte packets, through
tunnels that use the machines' own cores. Speculation was off, since random weights say nothing of hit rates. Each
request has 16 prompt tokens and 48 new ones, and a figure is all new tokens over the whole time.

| tokens a second, three runs | 1 stream | 8 streams | 32 streams |
|---|---|---|---|
| Relay at `635a6e5` | 4.1, 4.1, 4.1 | 26.1, 26.5, 24.8 | 62.8, 67.6, 67.9 |
| llama.cpp's RPC split | 2.5, 3.1, 3.0 | 7.7, 9.2, 9.0 | 13.0, 13.4, 13.2 |
| median over median | 1.4 | 2.9 | **5.1** |

Perth's worker was then killed under 32 streams. With no spare it came back on its own machine, and the streams ended
about 8 s later than otherwise. All 155 of Relay's outputs equalled the unsplit reference. Its workers held 5.1 to
5.7 GB.

Relay's runs came first, not alternately, because llama.cpp sends its weights over the network at every start. It is the
version inside `llama-cpp-python` 0.3.38, with one setting tried, and the kernel's TCP as it came. Its server calls each
stage in turn, so a token costs three round trips, where Relay's goes once round the ring.

```sh
python -m experiments.large_models.random_gguf qwen3-30b-a3b LLAMA_CPP/models 30b.gguf    # on every machine
relay serve 30b.gguf --stages 4 --sites sydney,melbourne,perth,brisbane --site sydney --speculation off
relay join TOKEN --site perth --model 30b.gguf                                            # and the other two
llama-server -m 30b.gguf --rpc A:9000,B:9000,C:9000 -ngl 37 -ts 1,1,1 -t 4 --no-repack --fit off \
    --parallel 32 --ctx-size 8192 --kv-unified --cache-ram 0
python -m experiments.large_models.speed URL --cases 1x48 8x48 32x48 --seed 1 --record outputs.jsonl
python -m experiments.large_models.speed --check outputs.jsonl --model 30b.gguf
```

## Qwen3.6-35B-A3B on four machines

Its shape in Q4_K_M with random weights takes 21.2 GB. Four virtual machines of 8 cores (AMD EPYC, with VNNI) had
`harbourline`'s delays, 0.1% loss and 1,500-byte packets. Speculation was off, and the two servers ran alternately.

| tokens a second, three runs | 1 stream | 32 streams |
|---|---|---|
| Relay at `0ec360e` | 4.3, 4.2, 4.2 | 92.5, 92.0, 94.5 |
| llama.cpp's RPC split | 2.0, 2.2, 1.9 | 8.5, 8.8, 8.4 |
| median over median | 2.1 | **10.9** |
| Relay at `841742e`, later and on partly other machines | 4.0, 4.1, 4.3 | 84.1, 82.5, 94.1 |

Perth's worker was also killed 140 s into eight streams of 600 tokens, with no spare, and all eight went on. All 140 of
`0ec360e`'s outputs equalled the unsplit reference. The commands are those above, with the shape `qwen3.6-35b-a3b`, and
`-ngl 31 -t 8 --ctx-checkpoints 0` for `llama-server`. With its checkpoints on, as they come, it spent 6 s on each request
before answering any. The links had no delay or loss while it sent its weights.

## Agents' prompts

These are from four virtual machines of 8 cores (AMD EPYC, with VNNI), with `harbourline`'s delays, 0.1% loss and 1,500-byte packets,
between `05ed902` and `e9da9af`. Weights were random and speculation was off. Every run is listed.

| Qwen3-30B-A3B's shape, prompts of 12,000 tokens | `0eb620f`, on other such machines | now | bound |
|---|---|---|---|
| one prompt's first token | 52 to 60 s | 27.3, 28.0, 27.6 s; half an hour later **37.0, 35.9,** 31.4, 31.3, 32.6, 33.6, 34.7, 33.4 | 35 s |
| eight at once: mean first token | 357 s | 139, 146, 148 s; the last agent's 257 to 278 | 200 s |
| a chat's time for a token beside them, over alone | 8 | 1.94, 1.91, 1.99 | 2.5 |

The later prompts ran on the same machines, probably on busier hosts: their decoding had slowed too. The goal of 20 s is missed.
[The slowest stage is idle for a second](long-prompts.md#where-the-missing-half-went), so that needs faster kernels or cores.

| Qwen3.6-35B-A3B's shape | first token, cold | a next turn of 870 tokens | tokens a second after it |
|---|---|---|---|
| 100,000 tokens | 298 s | 7.9, 7.4 s (bound 15) | 4.0, 4.0 (bound 3) |
| 12,000 tokens | 17.6, 18.7 s | 2.6, 2.9 s | 4.6, 4.6 |
| the same on llama.cpp's RPC split | 176, 174 s | 23.0, 16.4 s | 2.3, 2.3 |

llama.cpp ran second, on the same machines, and is timed by its own clock. It had the flags of the section above, and `--parallel 1 --ctx-size 16384`.

127 of the 30B's outputs were compared with the unsplit reference, and all were equal. They cover two lone prompts, the first and third crowds,
and the faults under those, among them a power cut. The turn after a restart was equal too. The second crowd, whose power cut gave the 4.5 s,
and the other turns were not compared with it. The 35B's turns at 12,000 equalled the reference. At 100,000 that ran out of 32 GB, so
the whole text was run cold through eight layers at a time, and all three turns' tokens were drawn again and found equal.

```sh
python -m experiments.large_models.agents prompt URL --repeats 2 --record out.jsonl
python -m experiments.large_models.agents crowd URL --record out.jsonl
python -m experiments.large_models.agents turn URL --tokens 100000 --turns 2 --record out.jsonl
python -m experiments.large_models.agents llama URL
python -m experiments.large_models.agents check out.jsonl MODEL.gguf
```

## What a sibling gives a trained model

This is SmolLM2-1.7B in Q4_K_M with its 135M, at temperature 0.7, on four stages of two threads with `harbourline`'s delays. Each figure is the median stream's speed, on over off. The Zen 5's are the middle of three runs, and the Zen 3's are of one.
Off makes 5.0 tokens a second on the Zen 5, and 4.3 at 32 streams. On the Zen 3 it makes 4.4 and 3.3. Every output was exact. [The journal](off-the-critical-path.md#on-real-processes) has each run.

| text | 1 stream | 8 | 32 |
|---|---|---|---|
| chat, Zen 5 (AVX-512) | 3.6 | 2.1 | 1.5 |
| code | 6.9 | 3.8 | 1.9 |
| chat, Zen 3 (AVX2) | 3.3 | 1.8 | 1.04 |
| code | 5.4 | 3.1 | 1.03 |

```sh
python -m experiments.siblings.table smollm2-1.7b-q4_k_m.gguf 135m-q8_0.gguf
```

## Planted heads

**The hit rates here are planted.** The models have real shapes and Q4_K_M's types, and their text is noise. The figures say what
a hit rate buys; published heads report 0.66 to 0.89. They are the median stream's speed, on over off, on four virtual machines of
8 cores (VNNI) with `harbourline`'s delays and 0.1% loss. On and off alternated on the same ring, at temperature 0.8, after prompts of 64
tokens. Off makes about 3.5 tokens a second for one stream of the 8B and 4.4 for the 35B, and about 3 for each of 32. [The journal](planted-grid.md) has every run.

| on over off, at 1, 8 and 32 streams | Llama 8B's shape, EAGLE-3 head | Qwen3.6-35B-A3B's, its MTP head | the 8B's, a 1B sibling |
|---|---|---|---|
| **hit rate 0.75** | **3.2, 2.4, 1.5** | **3.4, 2.0, 1.4** | **2.9, 2.0, 1.35** |
| 0.6 | 2.7, 1.8, 1.4 | 2.6, 1.6, 1.2 | 2.9, 1.6, 1.2 |
| 0.85 | 3.9, 2.3, 1.7 | 3.6, 2.4, 1.5 | 4.5, 2.6, 1.4 |
| 0.75, less 3% at each level of depth | 3.1, 2.1, 1.3 | 2.8, 1.9, 1.4 | |
| 0.75, at a context of 12,000 | 2.6, 1.7 | 2.7, 1.7, **0.96** | 0.96, **0.92** |
| 0 | 0.99, 1.01, **0.92** | 1.00, 1.00, 0.97 | 1.05, 1.01, 1.04 |

- The first line is the median of two or three runs. The next three have one run each at 8 and 32 streams. One stream's speed swings by a fifth with its text.
- **The three cells in bold below the first line miss the floor of 0.95,** the 35B's by its slowest stream, at 0.86. At a context of 12,000 the planted sibling gained nothing.
  [Three causes of that](heads.md#a-sibling-after-a-long-prompt) have since been mended, but tried only in virtual time and on one machine. [Likely causes of the other two](ledger.md) are mended too, but they have not been measured again.
- **The first token's bound,** 1.25 times off's, was missed in seven single runs at 8 or 32 streams: five times by 1.25 to 1.27, and by 1.37 and 1.51.
- 32 requests at once after the same 12,000 tokens were refused with a 429, since each was counted as uncached. That too is mended, with the same evidence. The 35B's figure there is one run with `--max-queue-s 3600`, and the 8B has none.
- A planted drafter reads two tokens, so this hides what a trained one loses by reading only a prompt's end.
- All 1,767 outputs after short prompts were the unsplit model's. At 12,000 only four were compared with it, and were too.
- **llama.cpp's RPC split** ran one stream of the 8B at 1.8 and 2.2 tokens a second with the same head, and at 1.9 to 2.4 without. On those machines Relay
  made 12.3 to 14.4: **over five times** its best run. [The journal](planted-grid.md#beside-llamacpp) has its settings.

```sh
python -m experiments.large_models.planted llama-8b LLAMA_CPP/models 8b.gguf
python -m experiments.large_models.planted llama-8b LLAMA_CPP/models head.gguf --drafter eagle3   # or sibling; --hit-rate, --loss
relay serve 8b.gguf --draft-model head.gguf --sites sydney,melbourne,perth,brisbane
python -m experiments.large_models.on_over_off http://127.0.0.1:8000 --record runs.jsonl          # and --shared-tokens 12000
python -m experiments.large_models.replay 8b.gguf runs.jsonl
```

## A distilled drafter

After 20 minutes on eight cores of a Zen 4, SmolLM2-135M's drafter [hits](self-chat.md#eight-cores-and-a-3b) 0.51 on unseen chats and 0.70 on code, where retrieval hits 0.23 and 0.42. A draft costs about two of its layers.
SmolLM3-3B's hit 0.34 on its own unseen chats after 18 minutes on two cores, and retrieval 0.14.
A larger model needs hours. SmolLM2-1.7B's sibling hits 0.67 with no training, and a distilled drafter beside the model takes its place unless you give `--draft-model`.

The speeds below are of SmolLM2 135M, with its trained weights, on four virtual machines of 8 cores with `harbourline`'s delays and 0.1% loss. The drafter
was distilled by 0.6, from Python's library alone, for 20 minutes on 6 cores. Speeds are the median request's tokens a second in each run, at
temperature 0.8, for answers of 250 to 300 tokens at most. Every output was exact.

| text | streams | as it comes | over off | distilled | over off |
|---|---|---|---|---|---|
| answers to questions, to their ends | 8 | 7.3, 6.8 | **1.35** | 12.8, 12.0 | **2.4** |
| fresh code | 8 | 13.8, 15.9 | **2.8** | 22.1, 28.2 | **4.8** |
| fresh code | 300 | 6.2 | 1.2 | 5.5 | 1.05 |

Off is 5.24, measured once at 8 streams. It is slower at 300, so the last line's ratios are lower bounds.

**Version `0eb620f` was faster** on questions without a drafter, and at 300 streams: [the journal](planted-grid.md#smollm2-against-0eb620f) has the two in turn. The 300
prompts alone nearly fill the ring. [An earlier version](speed-history.md#small-trained-models-at-b376e53) gained 1.9 there with answers twice as long, and 2.4 to 4.2
with Gemma 3 270M as it comes, on code at 8 streams.

```sh
experiments/real_model/fetch.sh models
relay distill --model models/smollm2.gguf --minutes 20
relay serve models/smollm2.gguf --sites sydney,melbourne,perth,brisbane    # --speculation off for that arm

python -m experiments.real_model.questions models/smollm2.gguf 1 questions.jsonl answers.jsonl
relay bench --model models/smollm2.gguf --url URL --workload questions.jsonl --streams 16 --concurrency 8
relay bench --model models/smollm2.gguf --url URL --workload fresh --max-tokens 250    # and --streams 16 --concurrency 8
python -m experiments.real_model.eight_streams models/smollm2.gguf 1       # all three arms, on one machine
```

`relay up` slows every layer to its profile's cost. To see a model's own speed, add
`--profile harbourline,layer_step_ms=0,layer_row_us=0`. Use a fresh cluster for each run, or drafts come from the
tenant's earlier answers.
