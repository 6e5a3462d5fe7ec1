# `relay plan`

*This was never released. Its code is [in a patch](unreleased-features.md).*

**The aim was 10% on memory and 30% on speed, for three new shapes. [On four machines](#on-four-machines) the forecast came near it, and did not meet it in every case.**
With `--poll`, memory was within 6%, and speed within 30% in ten of eleven loads; the mixture's 16 streams were 32% off. Without it, hosts took up to a third of a
machine's time: three of nine speeds missed, by up to 53%, and memory was up to 11% short. With all stages [on one host](#against-real-rings), many streams were 29 to 116% too fast.
The split of the layers was right each time.

An operator must choose machines before fetching a model, so `relay plan` has only a `config.json` or a GGUF header to go on.

## The method

**Memory and the split are the planner's own** (`forecast/fit.py`). It is handed like machines, and counts each stage's weights, KV cache
and 400 MB for the process. So the forecast cannot differ from what a cluster decides.

**Costs are timed on the machine** (`forecast/timing.py`), with the real kernels and random weights of the model's own types.

- Enough layers to fill 500 MB, which no processor's cache holds, run steps of 1, 4, 12, 32 and 96 streams. So do the output matrix and the sampler.
- Each step follows a pause, of 150 ms for one stream and at least 10 for many. Layers and output take turns, and the mean counts.
- Attention is timed apart, as a cost for each cached slot, in a model with the same heads and hardly any weights.
- A mixture's layer of over a billion weights is timed with fewer experts. Its time is then raised to that of reading the experts which so many rows would choose.

**The ring is played through** (`forecast/speed.py`), for 65 trips, with the scheduler's own `TokenBudget`. The first stage splits batches as that
says, and later ones merge those that wait. A step is the timed costs, and for Python 0.6 ms and 10 µs a row, with 50 µs more at the first stage.
A hop adds 3 ms and 10 ns a byte, and like steps vary by a quarter. Only the 3 ms and the quarter were fitted, to the rings under [Causes](#causes).

## Against real rings

These rings had one host. The model was frozen before these shapes were compared with it, and has not changed since. Each case ran once, with a window of 15 s, on a virtual
machine with 32 cores of an AMD EPYC (Zen 3). Four stages of six threads, the gateway and the client shared it. Speculation was off, and the weights
are random. Each cell has the planned figure, the real one and the error. Misses are bold. The last column is how long the cores waited for their
host's, against the time that they ran, over the whole case.

| shape | hops, ms | streams | one stream, tokens/s | each of many, tokens/s | all stages' memory, GB | waited, ran, s |
|---|---|---|---|---|---|---|
| Qwen3-14B, Q4_K_M | 160 | 32 | 2.89, 2.85, +1% | 1.50, 1.16, +29% | 11.19, 11.54, -3% | 297, 1,352 |
| Llama 3.2 3B, Q4_K_M | 20 | 32 | 11.10, 10.15, +9% | 7.59, 3.91, **+94%** | 4.30, 4.28, +1% | 83, 524 |
| gpt-oss-20b, MXFP4 | 160 | 64 | 3.83, 3.76, +2% | 1.96, 0.91, **+116%** | 14.10, 14.69, -4% | 478, 954 |
| gpt-oss-20b, MXFP4 | 20 | 16 | 8.89, 10.02, -11% | 5.56, 3.72, **+50%** | 14.00, 14.25, -2% | 0.3, 550 |

Two more cases gave nothing. One of the 14B was not begun, for lack of time. The 3B's at 128 streams ended when the experiment could not parse an event.
Most likely it had split the event at a Unicode line separator, as `httpx` does. It no longer parses whole events.

In the clean run, a step of 3.3 rows took 41 ms, where one row took 15. The four stages are then all busy, and share one machine's memory bandwidth, while the layers are timed alone.

```sh
python -m experiments.large_models.random_gguf qwen3-14b LLAMA_CPP/models MODEL.gguf  # Or llama-3b.
python -m experiments.large_models.random_families gpt-oss-20b LLAMA_CPP/models MODEL.gguf
python -m experiments.plan_errors MODEL.gguf --threads 6 --prompt-tokens 30 --streams 32 --hops-ms 20,50,60,30  # Or 5,5,5,5.
```

## Causes

The first forecast timed steps back to back, and took the best number of equal batches. On SmolLM2-1.7B and the shapes of Llama 8B and Qwen3-30B-A3B
it was 10 to 18% too fast for one stream, and 21 to 46% for many (`80bf9be`, one run of each of five cases). Those shapes and the small SmolLM2s served
to find the causes, on the same kind of machine.

**A step is slower after a wait.** A stage always waits between steps, and a timing loop never does. Our guess is that woken threads land on cores that
share a path to memory. Here are the milliseconds of one layer for one row. Each column is from one run, and the last is from another machine of the kind.

| | back to back | after a pause | in a real ring |
|---|---|---|---|
| SmolLM2-1.7B, int8 | 1.39 | 1.91 | 2.3 |
| Qwen3-30B-A3B's shape | 1.06 | 1.50 | 1.5 |

**We first took this for a fixed cost of waking,** and timed a step after a pause against the one that followed it at once. They differed by only 0.1 to
0.5 ms, so the slowness outlasts a step. That version was 10 to 39% too fast for one stream, and 22 to 77% for many.

**A hop costs 2.5 ms beyond its delay and the steps,** and 3.5 on a busy Xeon Ice Lake. That includes the emulated network's own time.

**Streams bunch until the first stage splits them.** Given a real ring's own step times, the play has about its batches and its speed. If steps vary by
15% or by 35%, the errors are -9 to +12% and -23 to +1%.

| | streams | rows a step: played, real | tokens/s: played, real |
|---|---|---|---|
| 1.7B | 200 | 20, 22 | 2.97, 2.81 |
| 1.7B, three threads | 100 | 12, 13 | 2.90, 2.76 |
| 1.7B, hops of 20 ms in all | 64 | 16, 12 | 6.47, 6.11 |
| 8B | 32 | 5.4, 5.3 | 2.41, 2.52 |
| 30B | 64 | 11, 9.4 | 1.29, 1.49 |

**Memory is left as it was.** A worker without weights or cache has about 290 MB of its own and 125 MB of libraries, against the planner's 400. In small
rings one stage, not always the same, had 100 MB more, which we did not trace. The first case on a fresh machine was 12% over its plan, and later ones
of the same model 1 and 7% under. The likely cause is that its workers packed their weights or compiled kernels.

## On four machines

**The question.** Is the forecast for many streams too fast only because four stages shared one host? No single host can say.
So the same forecast, unchanged, is held against the same shapes and loads on four machines of 8 cores, with a fifth for the gateway and the client.
It is run on each of the four while they are idle, and their median counts. So does the median of a load's three windows.

The code was that of `4209b000`. All five were virtual machines on AMD EPYCs (Zen 5, AVX-512 VNNI), and we do not know whether any shared a host. Workers had eight threads.
Links ran through tunnels on their own cores, which we took to add 1 ms to each hop's set delay. Prompts had 30 tokens, and contexts stayed under 510.

Each load ran once, for three windows of 15 s, and none is left out. *Planned* is the median and range of four forecasts, or of up to twelve where several asked the same.
*Stolen* is each stage's share over the windows. Memory is that of all workers at the load's end. Its plan counts all tokens since they started, since ended streams' pages
stay in the prefix cache. Counting only the running streams, it would be up to 24% short.

**With the defaults,** as the question was put:

| shape | hops, ms | streams | planned, tokens/s each | real | error | stolen, % | GB: planned, real, error |
|---|---|---|---|---|---|---|---|
| Llama 3.2 3B | 20 | 1 | 12.45 (5.94 to 14.2) | 8.25, 8.91, 9.06 | **+40%** | 4, 5, 8, 5 | 3.94, 4.44, **-11%** |
| | 20 | 32 | 8.34 (3.78 to 11.4) | 7.33, 7.54, 7.52 | +11% | 7, 2, 12, 9 | 5.64, 6.27, **-10%** |
| | 20 | 128 | 6.81 (5.75 to 7.14) | 4.70, 3.99, 4.45 | **+53%** | 0, 6, 9, 4 | 9.93, 10.70, -7% |
| gpt-oss-20b | 20 | 1 | 7.65 (4.14 to 9.61) | 5.66, 7.72, 9.18 | -1% | 6, 0, 3, 15 | 13.94, 13.82, +1% |
| | 20 | 16 | 4.23 (2.19 to 7.62) | 5.16, 4.37, 4.40 | -4% | 5, 22, 10, 2 | 14.17, 14.60, -3% |
| | 160 | 1 | 4.08 (3.13 to 4.42) | 3.99, 3.82, 4.11 | +2% | 1, 1, 4, 2 | 14.18, 14.61, -3% |
| | 160 | 64 | 3.09 (1.71 to 3.41) | 1.93, 2.30, 2.40 | **+35%** | 10, 9, 20, 7 | 14.69, 15.32, -4% |
| Qwen3-14B | 160 | 1 | 2.48 (1.64 to 3.00) | 2.15, 2.30, 2.05 | +15% | 5, 4, 7, 8 | 10.80, 10.90, -1% |
| | 160 | 32 | 1.88 (1.25 to 2.64) | 1.58, 1.51, 1.75 | +19% | 33, 8, 25, 5 | 11.52, 12.04, -4% |

**Some of those passes are luck.** The forecasts lost up to 20% of their time too, and like machines' differed threefold. The 3B's workers were the first on their machines, and compiled kernels.

**With `--poll`,** which we added on seeing the [stolen time](stolen-time.md). `relay plan` has no such option, so it ran again beside a loop of the lowest priority on each core.
The second error is that of the forecasts without those loops.

| shape | hops, ms | streams | planned, tokens/s each | real | errors | stolen, % | GB: planned, real, error |
|---|---|---|---|---|---|---|---|
| Llama 3.2 3B | 20 | 1 | 12.60 (12.1 to 14.7) | 12.79, 12.40, 12.45 | +1%, 0% | 7, 1, 3, 1 | 3.97, 3.75, +6% |
| | 20 | 32 | 10.29 (9.14 to 12.0) | 10.36, 10.00, 9.25 | +3%, -17% | 1, 1, 3, 1 | 6.17, 6.05, +2% |
| | 20 | 128 | 6.55 (5.41 to 8.55) | 5.43, 5.25, 5.15 | +25%, +30% | 1, 1, 3, 1 | 11.26, 11.31, 0% |
| gpt-oss-20b | 160 | 1 | 4.29 (4.02 to 4.59) | 4.31, 4.42, 4.35 | -1%, -6% | 5, 1, 3, 1 | 13.93, 13.27, +5% |
| | 160 | 64 | 3.30 (2.52 to 3.55) | 2.57, 2.56, 2.54 | +29%, +21% | 5, 5, 2, 2 | 14.50, 14.72, -2% |
| | 160 | 128 | 2.67 (2.16 to 3.25) | 2.23, 2.15, 2.11 | +24%, +9% | 10, 2, 1, 1 | 15.49, 16.12, -4% |
| | 20 | 1 | 11.15 (10.4 to 12.8) | 10.38, 9.68, 9.63 | +15%, -21% | 20, 1, 2, 1 | 15.52, 16.12, -4% |
| | 20 | 16 | 7.67 (5.21 to 8.61) | 5.16, 6.89, 5.80 | **+32%**, -27% | 9, 1, 3, 1 | 15.80, 16.37, -3% |
| Qwen3-14B | 160 | 1 | 2.99 (2.48 to 3.14) | 2.83, 2.97, 3.06 | +1%, -17% | 4, 1, 1, 1 | 10.80, 10.40, +4% |
| | 160 | 32 | 2.66 (2.11 to 2.94) | 2.70, 2.76, 2.70 | -2%, **-31%** | 3, 2, 2, 1 | 11.86, 11.84, 0% |
| | 160 | 96 | 2.10 (1.65 to 2.44) | 2.13, 1.95, 2.06 | +2%, not run | 3, 1, 1, 2 | 14.45, 14.53, -1% |

```sh
relay plan MODEL.gguf --memory-gb 24 --hops-ms 20,50,60,30 --streams 32 --context 80 --speculation off --kv-disk-gb 0 --kv-cache-tokens 272640
python -m experiments.plan_machines watch
python -m experiments.plan_machines load URL --streams 1 32 96
```

**The answer is mostly yes.** The four loads that were 29, 94, 116 and 50% too fast on one host were -2, +3, +29 and +32% off with `--poll`.
But the processor differed too, and we did not tell shared memory bandwidth from shared cores.

## What is left

**A ring runs at the speed of its slowest machine, and the forecast times only one.** In one window of the 14B, a stage that was losing time took 154 ms a step, and the next took 51.
`relay plan` neither keeps its cores running nor says how much time was stolen from it.

**A mixture with biases was timed too fast for a few dozen rows.** On a stage that lost 2%, gpt-oss's six layers took 44 to 47 ms for 24 rows, where that machine's timing gives 29.
Every random vector was near one, biases too. Presumably rows then looked alike to the router, and chose fewer experts than they do with the test model's small biases.
Here are a layer's milliseconds on the two machines that lost at most 2%, each the median of three alternating runs. On the two that lost 6 to 13%, the runs overlapped.

| rows | 1 | 4 | 12 | 32 | 96 |
|---|---|---|---|---|---|
| biases near one | 1.37, 2.02 | 2.19, 2.74 | 3.12, 4.12 | 4.45, 5.69 | 9.68, 12.65 |
| biases of zero | 1.29, 1.79 | 2.79, 3.76 | 4.80, 6.65 | 6.11, 8.94 | 8.89, 12.53 |

That is about the size of the gap. The forecast now times biases of zero. **That has not been checked against a ring:** every figure above is from before it, and gpt-oss no longer counts as a new shape. How evenly a trained router spreads its rows was not measured.

The 3B's 25% at 128 streams was not traced. Long contexts and hybrid models have not been checked.
