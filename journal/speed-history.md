# How the speed-up grew, and never fell below speculation off

*This is the record of earlier versions' benchmarks. [Benchmarks](../docs/performance.md) has the current figures.*

**The problem.** A speed-up is easy to flatter. The baseline can be slow, the text can be repetitive, and a design tuned
for one network can lose on another. We promise that speculation is never below 0.95 of the speed without it.

**The choice.** The headline is one hard case: the median of 300 streams of fresh code, against the same scheduler with
speculation off. Each version ran alternately with the one before, with every output checked, and the floor was tested
on a grid of networks and loads. The headline went from 1.5 to 2.7 times in the second version, and the floor held in
all 42 cases.

All runs here are real processes on 32 cores, with [the toy, and the named workloads and
profiles](README.md#the-setup-behind-the-figures). Speeds are tokens a second. The runs that compare the second version
with the first were driven and judged by a separate client that shares no code with Relay, and whose figures
`relay bench` reproduces.

| version | what it changed | `steady`, over off |
|---|---|---|
| `9dc64cc` | A draft depth for each request, with drafts from n-grams and a drafter on the last stage | 1.50 |
| `9fe4d89` | [A drafter on the first stage](first-drafters.md), [one draft budget](draft-budget.md), [draft trees](draft-trees.md), and [compiled scheduling](first-stage-cpu.md) | 2.72 |
| `23befc1` | [A cheaper drafter](cheaper-drafter.md), and [datagram links](lossy-links.md) | 2.73 |
| `92ee5de` | [A deep, pruned drafter](sparse-drafter.md), and [less real time in each step](real-time.md). | 2.96 |
| `bbfc474` | A dense drafter again, charged whole. | 2.64 |
| `6640881` | The same drafter, with on and off measured on one machine. | 2.72 |
| `2e91f39` | [The fixes since 0.3.0](cost-of-mending.md), which made 2.69 beside it. | 2.63 |
| `d828b63` | [Warm spares, a fair queue and fronts](cost-of-0.5.md), on 18 cores, where 0.4 made 2.56. | 2.45 |
| `3dfbe7d1` | [Sockets that work while the layers run](sharing-the-interpreter.md). These are [the current figures](../docs/performance.md). | 2.73 |

## The first version, `9dc64cc`

Three runs of each, with the three workloads side by side on the machine.

| workload | off | on | on over off | target | first token p99, off and on, s |
|---|---|---|---|---|---|
| `steady` | 4.96, 5.01, 5.01 | 7.50, 7.55, 7.51 | 1.50 | 1.4, and 4.8 tokens a second off | 0.56, 0.57 |
| `repetitive` | 4.97, 5.02, 5.02 | 63.7, 62.1, 63.7 | 12.7 | 8 | 0.48, 0.48 |
| `storm` | 4.98, 5.01, 5.05 | 13.6, 13.4, 13.6 | 2.71 | 2.2 | 0.41, 0.40 |

The spread between workloads is why `steady` is the headline: text that loops makes even this design look excellent. No
worker passed 870 MB, and `relay up` was healthy in 5.9 to 7.0 s once its kernels were compiled.

## The second version, `9fe4d89`

These are `797efdd`, which runs as `9fe4d89` does, against `9dc64cc`. They ran alternately, three times each, on
`harbourline`, on a machine that ran nothing else.

| workload | version | median | slowest 1% | total | first token p99, s | median over off | target |
|---|---|---|---|---|---|---|---|
| `steady` | first, off | 5.05, 5.10, 5.11 | 4.96 | 1,126 | 0.54 | | |
| | second, off | 5.09, 5.06, 5.11 | 4.94 | 1,122 | 0.55 | | no slower than the first |
| | first | 7.61, 7.68, 7.73 | 6.10 | 1,465 | 0.56 | 1.51 | |
| | **second** | 13.73, 13.88, 13.83 | 10.47 | 2,555 | 0.58 | **2.72** (2.70 to 2.73) | 2.2; the goal of 3 was **missed** |
| `repetitive` | first | 65.5, 66.4, 65.8 | 22.5 | 3,483 | 0.43 | 13.0 | |
| | **second** | 98.7, 100.5, 100.5 | 27.2 | 4,675 | 0.51 | **19.8** (19.4 to 19.8) | 18 |
| `storm` | **second** | 29.9, 29.9, 29.5 | 12.5 | 2,826 | 0.44 | **5.85** (5.78 to 5.87) | 2.8 |
| `starve` | **second**, easy requests | 218, 203, 219 | | | | **42.5** (39.7 to 42.8) | 20 |
| | **second**, hot requests | 13.0, 13.1, 13.1 | 11.1 | 2,604 | 0.50 | **2.55** | 1.7 |

Single figures are the median of the three runs, and `starve`'s last three are of both its kinds of request. `steady`
with speculation on had the machine to itself, and everything else shared it with one other cluster. The other
workloads' baseline is the single run of the next section. A tenth of `steady`'s outputs end in a loop, as do most of
`repetitive`'s and of the easy requests. The largest worker held 1,048 MB, and `relay up` was healthy in 4 to 6 s.

What stopped it short of 3 was the drafter, which was right 0.79 of the time on `steady` (0.755 for the median request).
With Python's time left out, a similar workload gave 2.79 times, and 3.0 needed about 0.04 more, or [a drafter of half
the cost](draft-budget.md#what-bounds-it). Real processes fell 4 to 7% short of virtual time, with speculation on or
off.

## Never slower than off

The promise is that the median, the slowest 1% and total throughput are each at least 0.95 of off's, and that the first
token's p99 is within 1.25 times off's, or 250 ms of it. **The second version kept it in all 42 cases.**

![Speed over speculation off, for four workloads in ten cases](plots/never-slower.png)

The gain shrinks as the ring has less delay to hide (`lan`) or less compute to spare (`saturated`, where it stops
drafting), and grows as streams become fewer. A lone stream of `steady` ran at 30.72, which is 5.69 times off against a
target of 2.6. [`never-slower.csv`](plots/never-slower.csv) has all the numbers, with total throughput and first-token
times. Some of those times are long with speculation on or off, up to 79 s, on rings that cannot prefill prompts as fast
as they arrive. The other two cases landed new requests on live streams:

| on `harbourline` | off's median | median, slowest 1% and total, over off's | first token's p99, off and on |
|---|---|---|---|
| `burst`: bursts of short requests | 5.08 | 3.14, 2.07, 2.46 | 0.38, 0.47 s |
| `long`: prompts of 6,000 tokens | 4.89 | 2.23, 1.78, 1.90 | 0.68, 0.71 s |

Each case is one run with speculation off and one with it on, with four clusters sharing the machine, which costs
speculation more than it costs off. The lone and 30-stream cases shared theirs with other work too, and `steady` on
`harbourline` is from the table above. The host was short of CPU time during `saturated`.

    relay bench --workload steady.jsonl.gz --profile lan --parallel 4      # and so on; --streams 600
    relay bench --workload steady.jsonl.gz --streams 20 --concurrency 1    # a lone stream

The same 40 cases held in virtual time, on generated workloads. Beyond them, the closest that we found was 600 streams
of `steady` on `lan`, whose slowest 1% was 0.97 in virtual time. Near a thin link's capacity the first token's p99
swings by 20% between runs, so a single pair could miss that bound by chance.

## The second version's other figures

These are single runs at `797efdd` or `9ecfcea`, on a machine with some other work. Its load average is in brackets.

| case | result | target |
|---|---|---|
| `steady` held at 300 streams (`--streams 900 --concurrency 300`) | 13.38 against 5.23 off, or 2.56 times; the slowest 1% 1.89 times and the total 2.76 (12 to 35). The first 300 arrive at once, so the first token's p99 is 7.8 s, on or off. With its prefix cache full **the first stage held 1,692 MB**, and the others 1,110. | |
| `steady` on real packets | 13.25 against 14.15 on our emulator, and a first-token p99 of 0.60 s against 0.55 (4 to 6). So the emulator flattered by 7%. | |
| `steady` with `--standby` | 14.07, against 14.15 without (3). | within 5% |
| `steady` with `--rings 2 --gateways 2 --streams 600` | 14.23, against one ring's 14.15 (5). | 0.9 of one ring |
| Many workers on one machine (`relay up --rings N`) | 16 rings (64 workers) were serving 13 s after launch, and etcd took 249 requests a second idle and 178 under load. 33 rings at first failed to start (up to 68), because joining workers [swamped etcd](why-etcd.md#many-nodes-at-once). Once that was mended, 136 workers were serving 24 s after they were started (one try, 26 to 53). | as many as fit |

## The third version, `23befc1`

It ran alternately with `9fe4d89` on 32 quiet cores. There were only two runs of each with speculation on, and one with
it off, which ran beside the first.

| `steady` | off | on, beside off | on, alone | alone, over off | slowest 1% | total | first token p99, off and on, s |
|---|---|---|---|---|---|---|---|
| `9fe4d89` | 5.07 | 13.07 | 13.76 | 2.71 | 10.52 | 2,559 | 0.55, 0.58 |
| `23befc1` | 5.01 | 13.07 | 13.67 | **2.73** | 10.56 | 2,504 | 0.58, 0.63 |

So it was hardly faster, and off was 1% slower in that one pair. The new drafter costs half as much but is right less
often, which left a gain of 4% in virtual time. Real processes lost that again, probably because links now encrypt each
packet in Python. [Step timing](step-timing.md) has what else was tried.

On another machine of 32 cores, `76b8b3c` and `9fe4d89` ran side by side three times, beside three light clusters (a
load of about 20). They gave 14.44, 14.30 and 14.29 against 14.06, 14.03 and 14.04. In virtual time, on generated
workloads and with a drafter slightly less trained than the one shipped, this version gave 2.88 times off at 300
streams, 2.64 when held at 300, 2.38 on `thin` and 2.21 at 600 streams. The targets for real processes were 3.0, 2.85,
2.3 and 2.0. Virtual time flattered the first of those by 5%.

At `b59ace9`, with one run each and two clusters at a time on another machine, 600 streams made 10.64 against off's 5.00,
`repetitive` 103.1, `storm` 34.7, and `starve` 213 and 13.8. At `76b8b3c`, `thin` gave 2.19 to 2.29 times off on real packets.

## The fourth version, `92ee5de`

It had a pruned drafter, and ran on a machine that ran nothing else (AMD Zen 3, AVX2). Every run is listed.

| case | median, off | median, on | on over off | target | slowest 1%; total, over off | first token p99, off; on, s |
|---|---|---|---|---|---|---|
| `steady` | 5.09, 5.14, 5.15 | 15.24, 15.25, 15.20 | **2.96** | 3.0 | 2.31; 2.39 | 0.55; 0.58 |
| the same at `9fe4d89`, alternately | 5.05, 5.09, 5.08 | 13.97, 13.71, 13.95 | 2.75 | | 2.12; 2.28 | 0.55; 0.60 |
| held at 300 streams | 5.22 | 14.44, 14.64, 14.52 | **2.78** | 2.85 | 2.07; 2.95 | 8.65; 8.26 |
| on `thin` | 4.32, 4.32, 4.33 | 9.48, 9.48, 9.51 | **2.19** | 2.3 | 1.64; 1.93 | 11.09; 12.16 |
| 600 streams | 4.94 | 10.26 | **2.08** | 2.0 | 1.62; 1.85 | 1.37; 1.43 |

With speculation on, a cluster had the machine to itself, but for `thin`'s three, which ran together. With it off, up to
four clusters shared the machine, which may have cost them 1%. The sustained load begins with 300 requests at once, hence
its first tokens, and its later requests repeat their prompts with other seeds.

| one run each, the two versions side by side | `repetitive` | `storm` | `starve`: easy requests; hot ones |
|---|---|---|---|
| median, on | 113.0 | 35.5 | 230; 13.5 |
| the same at `9fe4d89` | 99.2 | 29.1 | 206; 12.5 |

    relay bench --workload steady.jsonl.gz    # and with --streams 900 --concurrency 300, --profile thin, or --streams 600

With the dense drafter back, `a349068` gave 13.82, 13.42 and 13.72, alternately with `0eb620f`'s 15.22, 15.01 and 15.05.

## The dense drafter again, `bbfc474`

| `steady`, at `bbfc474` | median | slowest 1% | total | first token p99, s |
|---|---|---|---|---|
| off, on another such machine at `f057f6e` | 5.16 | 5.00 | 1,138 | 0.55 |
| on, three runs | 13.48, 13.64, 13.86 | 10.62 | 2,489 | 0.58 |
| on over off | **2.64** | 2.12 | 2.19 | |

The later 2.72 is from another machine, where on was 2% faster and off 1% slower. The two commits were not run alternately, so that is no proven gain.

| one run each, the two versions side by side | `repetitive` | `storm` | `starve`: easy requests; hot ones |
|---|---|---|---|
| median, on | 97.6 | 22.3 | 201; 13.2 |
| the same at `9fe4d89` | 95.5 | 23.6 | 211; 12.7 |

So `storm` and the easy requests were 5% below `9fe4d89`. Sharing the machine slowed both versions: alone, `storm` made 29.6, where
`9fe4d89` once made 29.5 to 29.9.

## After the fixes to usage and carried streams, `207d4350`

They cost `steady` nothing that three runs can show: its median is inside the range of `df50ad1e`. The two commits ran in turn on a virtual machine of 32 cores,
with speculation on, a fresh cluster each time and no warm-up. All 300 streams of every run were exact.

| `steady` | median, each run | their median (range) | slowest 1% | total | first token p99, s |
|---|---|---|---|---|---|
| `df50ad1e` | 13.45, 14.09, 13.75 | **13.75** (13.45 to 14.09) | 10.35, 10.80, 10.83 | 2,503, 2,565, 2,538 | 0.77, 0.62, 0.61 |
| `207d4350` | 14.12, 13.65, 13.81 | **13.81** (13.65 to 14.12) | 10.90, 10.63, 10.59 | 2,550, 2,519, 2,522 | 0.70, 0.72, 0.62 |

The gateway's peak memory rose from 243 MB to between 248 and 256, and the front's from 153 to 158.

    relay bench --workload steady.jsonl.gz --speculation adaptive

## After the fixes to the floor and to recovery, `b231d692`

By the same method, they too cost nothing that three runs can show. All streams were exact.

| `steady` | median, each run | their median | slowest 1% | total | first token p99, s |
|---|---|---|---|---|---|
| `df50ad1e` | 13.76, 13.68, 14.11 | **13.76** | 10.67, 10.51, 10.82 | 2,515, 2,517, 2,557 | 0.63, 0.62, 0.61 |
| `b231d692` | 13.51, 14.07, 13.95 | **13.95** | 10.45, 10.84, 10.74 | 2,504, 2,560, 2,556 | 0.72, 0.72, 0.61 |

So did the later fixes to guided values, lent pages and tenants' drafts. `ca6bf287` made 13.78, 13.59 and 13.64, in turn with 13.34, 13.76 and 13.69 for `df50ad1e`, and took 1% more CPU time.
After the round's last fix, `1432f9bd` made 13.96, 13.88 and 13.89, in turn with 13.84, 14.00 and 13.52. So the fixes have no cost that this can measure. No tenant had a limit, so no stream was slowed.

## The first real model

At commit 9911cd2, SmolLM2 with the drafters of that time answered 21 HumanEval problems, on an overloaded machine. With 8 streams, completing a function
ran at 2.7 and 2.8 times off when greedy and 2.5 at temperature 0.8. Editing one, where four fifths of the answer is copied, ran at 4.9 and 5.1 times, and
at 7.3 and 9.0 for a lone stream. Commit 37506e3 has the full table, in `docs/real-model.md`, and its scripts, in `experiments/real_model/`.

## Small trained models, at `b376e53`

The workload is `fresh` (new code at temperature 0.8), over four stages with `harbourline`'s delays and no modelled
cost. Speeds are the median request's tokens a second, and each cell lists its runs in order. Every output was exact.

**8 streams**, on 32 quiet AVX2 cores at commit b376e53. Each run is 16 requests of 250 tokens, with a seed of its own.
Off ran beside the others.

| model | drafter | off | on | ratio | ratio of the slowest 1% | first token p99: off | on |
|---|---|---|---|---|---|---|---|
| SmolLM2 135M | retrieval | 5.51, 5.52, 5.42 | 11.2, 16.4, 14.9 | **2.0, 3.0, 2.7** | 1.5, 1.2, 1.4 | 1.0, 1.2, 1.7 s | 1.1, 1.2, 1.6 s |
| Gemma 3 270M | retrieval | 5.33, 5.39, 5.18 | 12.6, 22.9, 20.8 | **2.4, 4.2, 4.0** | 1.5, 2.0, 1.8 | 1.3, 1.6, 1.8 s | 1.3, 1.6, 1.8 s |

Up to three answers in 16 fell into loops. Without them the ratios are 2.0, 2.7, 2.7 and 2.4, 3.7, 3.5.

**8 streams, distilled** for 20 minutes. The targets are 3.0 and 2.5, and no quiet machine had run the mended recipe.

| the drafters | measured on | SmolLM2: ratio | slowest 1% | Gemma: ratio | slowest 1% |
|---|---|---|---|---|---|
| Hit rates 0.68 and 0.75, from 6 to 8 cores with bfloat16 | four quiet machines, and one overloaded; before b376e53 | **3.95** | 2.9 | **3.2** | 2.2 |
| 0.49 and 0.48, from 16 AVX2 cores each, side by side, with [a fault since mended](distilling.md#what-twenty-minutes-gave) | the quiet runs above | 2.1, 2.6, 2.4 | 1.5, 1.3, 1.4 | 2.0, 2.5, 2.2 | 1.4, 1.5, 1.2 |
| 0.66 and 0.78, from the mended recipe on 6 busy cores each, with PyTorch held to AVX2 | one machine at a load of 110 to 190, with `--threads 2`, at 37506e3 | 1.9, 3.6, 2.9 | 1.5, 2.1, 1.8 | 2.9, 3.5, 3.5 | 2.1, 2.2, 2.1 |

The last line shows that distilling works again, and no more: that load slowed off to between 4.0 and 4.9 tokens a
second, and two of its six pairs missed the first token's bound (3.7 s against 2.9, and against 2.2).

**300 streams** of 500 tokens, SmolLM2 on four virtual machines of 8 cores (VNNI) with 0.1% packet loss, at commit
b376e53. The drafter was distilled through that cluster for 20 minutes. Runs alternated.

| drafter | off | on | ratio | ratio of the slowest 1% | first token p99: off | on |
|---|---|---|---|---|---|---|
| distilled | 5.22, 4.76, 4.74 | 9.90, 9.47, 9.31 | **1.90, 1.99, 1.96** | 1.47, 1.55, 1.50 | 0.9, 6.0, 2.1 s | 1.0, 1.0, 2.0 s |
| retrieval | the last of those | 8.67 | 1.83 | 1.31 | 2.1 s | **4.0 s** |
| distilled, at 37506e3, on new machines whose host took up to 21% of the time | 5.01 | 8.47 | 1.69 | 1.33 | 1.3 s | **9.6 s** |

A sixth of the answers fell into loops; without them the first line's ratios are 1.83, 1.95 and 1.90. The prompts alone
nearly fill this ring, so the first token's wait swings with the machines' neighbours. [The
journal](saturated-stage.md) has the worse runs, and what holds the median under our goal of 2.5.
