# The final figures of 0.7

**On a Zen 3, speculation gains 1.22 for 64 chats and 1.38 for 32 agents, where the aim was 1.2. At 300 chats it gains nothing, and keeps the floor. With speculation off, agents run 1.45 times as fast as on 0.6. The aim was 2.** The toy's `steady` is as fast as on 0.6.

## The method

Each comparison ran in turn on one machine that did nothing else: 32 virtual cores of an AMD EPYC (Zen 3, AVX2). Every run had a fresh cluster, and both sides had the same requests and the same window.
The client shares no code with Relay, and is not in this repository. When an answer ends, it asks again. *Chats* ask about a Python function at a temperature of 0.7, for up to 500 tokens.
*Agents* are 32 such streams of four tenants, each with a system prompt of about 4,000 tokens, which is cached before the load begins. Speeds are tokens a second.

    relay up --model HuggingFaceTB/SmolLM2-1.7B-Instruct --profile delays.toml --spares 0 --threads 7 --kv-cache-tokens 262144 \
        --quantize int8 --kv-cache-dtype int8 --speculation off

`delays.toml` has `hops_ms = [20, 50, 60, 30]` under `[delays]`, and no modelled cost. Version 0.6 is `1dd3a480`, with `--quantize q8_0` and its 16-bit cache.

## Agents, against 0.6

Speculation was off. Streams began over 15 s, and were timed for 30 s from 25 s.

| | median | slowest 1% | total | first token's p99, s |
|---|---|---|---|---|
| 0.6 | 2.14, 2.22 | 2.13, 2.20 | 68.1, 70.6 | 12.6, 12.2 |
| `f3fcc067` | 3.15, 3.17, 3.27 | 3.14, 3.15, 3.25 | 100.4, 101.3, 103.7 | 1.06, 1.36, 1.33 |
| Median over median | **1.45** | 1.45 | **1.46** | |

No request failed. One answer of each run was checked, and equalled the unsplit model's.
**The third run of 0.6 gave no figure:** our limit of 290 s ended it, while the host was taking cores away. Checking its one answer takes 165 s.
Its 12 s for a first token probably belong to the ramp's last prompts, so they do not show its usual wait.

**Twice 0.6 is beyond this machine.** It would leave [15 ms for a stage](guards-that-lend.md#what-bounds-it), of which reading the weights takes 11, and four rows with one prefix take 9 more.
The links take 160 ms of each trip. The rest fell from 299 ms to 155.

## The toy's `steady`

`relay up` ran with its defaults: the toy, `harbourline`'s modelled cost, and speculation on. The 300 requests began 4 s after it was healthy. All 2,700 outputs were complete, and equalled the unsplit model's.

| | median | slowest 1% | total | first token's p99, s |
|---|---|---|---|---|
| The first version, `9dc64cc` | 7.79, 7.76, 7.71 | 6.17, 6.14, 6.14 | 1,479, 1,479, 1,470 | 0.54, 0.52, 0.54 |
| 0.6 | 13.43, 14.01, 13.82 | 10.23, 10.64, 10.70 | 2,506, 2,558, 2,530 | 0.75, 0.72, 0.63 |
| `d82b7be5` | 13.52, 13.90, 13.87 | 10.69, 10.92, 10.97 | 2,487, 2,530, 2,531 | 0.64, 0.62, 0.63 |

The median is 1.00 times 0.6's, inside its range, and 1.79 times the first version's. Speculation off was not run again.

## Speculation on against off

Both sides are `bc487dd0`, with both `int8` options. *On* has `--draft-model HuggingFaceTB/SmolLM2-135M`. That is the base model, since this machine could not fetch the Instruct one, which [hits more often](guards-that-lend.md#the-method).
Streams began over 20 s, and were timed for 45 s from 30 s.

| | median | slowest 1% | total | first token's p99, s |
|---|---|---|---|---|
| 64 chats, off | 3.22, 3.32, 3.42 | 3.21, 3.32, 3.42 | 205, 212, 219 | 1.02, 1.05, 0.96 |
| On | 3.96, 4.22, 4.05 | 3.64, 3.71, 3.54 | 272, 282, 274 | 1.29, 1.25, 1.08 |
| Median over median | **1.22** | 1.10 | 1.29 | 1.23 |
| 32 agents, off | 3.10, 3.06, 3.15 | 3.08, 3.05, 3.15 | 98.5, 97.6, 100.6 | 1.41, 1.45, 1.33 |
| On | 3.92, 4.57, 4.28 | 3.43, 4.00, 3.74 | 133, 151, 142 | 1.50, 1.31, 1.44 |
| Median over median | **1.38** | 1.21 | 1.44 | 1.02 |

No request failed. One answer of each run was checked over its first 100 tokens, and equalled the unsplit model's. All 683 answers to a request that another run had answered agreed with it.

**The chats only just meet the aim.** Pair by pair they gained 1.23, 1.27 and 1.18, and the agents 1.26, 1.49 and 1.36. The host took 32 core-seconds from the agents' slowest run.
In the chats' first pair, the first token's p99 was 1.26 times off's and 270 ms later, **just past its bound** of 1.25 times or 250 ms. A run has only a few dozen first tokens in its window, so that is about its slowest.

The chats accepted 56 to 57% of their drafts, and the agents 44 to 46%. No run fell into [the state in which the budget rests](guards-that-lend.md#what-was-wrong), as far as these totals show.
[Rows bound the gain](guards-that-lend.md#what-bounds-it). The aims for VNNI and AMX were not measured.

### 300 chats

Streams began over 50 s, and were timed for 60 s from 60 s. In each pair, off ran first.

| | median | slowest 1% | total | first token's p99, s | core-seconds that the host took |
|---|---|---|---|---|---|
| Off | 1.26, 1.55, 1.71 | 1.25, 1.54, 1.70 | 361, 453, 498 | 52.6, 44.2, 43.8 | 69, 29, 2 |
| On | 1.57, 1.70, 1.73 | 1.56, 1.68, 1.72 | 462, 494, 512 | 45.9, 46.3, 37.9 | 17, 14, 1 |
| Pair by pair | 1.25, 1.10, **1.01** | 1.25, 1.09, 1.01 | 1.28, 1.09, **1.03** | 0.87, 1.05, 0.86 | |

**Every pair keeps the floor of 0.95, but the ratio of the medians, 1.10, is no gain.** A whole run counted only 123 to 252 drafts, and the machine grew quieter as the runs went on, which favours on. The last pair is the fair one.
The ring is [bound by rows](where-the-time-goes.md): its middle stages were 89 to 99% busy when the runs with speculation ended. First tokens are late because the ramp's prompts were still queued.

### One chat, and eight

One chat was timed for 15 s from 10 s. Eight began over 2 s, and were timed for 18 s from 12 s.

| | median | slowest 1% | total | first token's p99, s |
|---|---|---|---|---|
| One chat, off | 4.66, 4.25, 4.44 | | | |
| On | 15.86, 15.95, 16.42 | | | |
| Median over median | **3.6** | | | |
| Eight chats, off | 4.35, 4.36, 4.35 | 4.33, 4.35, 4.34 | 34.7, 35.1, 34.8 | 0.61, 0.57, 0.59 |
| On | 10.35, 10.25, 9.92 | 8.89, 8.65, 8.95 | 84.7, 84.4, 84.3 | 0.92, 0.92, 1.08 |
| Median over median | **2.4** | 2.0 | 2.4 | 1.6 |

The lone chat is one answer, the same in each run, and the faster side was timed further into it. **The eight chats' first tokens are past their bound as measured,** but off had one in its window and on had up to five, of other prompts.
These two loads were not run against 0.6.

No request failed in these 18 runs. One answer of each was checked, and was exact, and all 1,759 repeated answers agreed.
