# Where the time goes

**At 300 streams on AVX2, every stage is busy for at least 95% of the time, and 84% of it is products. The work takes 2.5 times the hardware's limit.
Stages hardly wait for the network, no draft is sent, and the first prompts take two minutes or more. So give the stages less to do.**

## The job

SmolLM2-1.7B-Instruct with `--quantize q8_0 --kv-cache-tokens 262144`, on four stages of seven threads, with hops of 20, 50, 60 and 30 ms.
The load keeps 300 chats about Python functions in flight, from 40 tenants of Zipf's sizes. Prompts have about 200 tokens, and answers up to 500.
Streams start over 50 s, and the load ends at 120 s. **Rates and shares are of its last 60 s.**

One quiet machine ran it all: 32 virtual cores of an **AMD EPYC (Zen 3, 2.45 GHz), with AVX2 and no VNNI**, at `65c77a97`. Speculation was off and on in turn, three times each.
No request failed, and all twelve answers that were checked equalled the unsplit model's.

*On* drafts with SmolLM2-135M. That machine could not fetch the 135M-Instruct, so this is the base model, of the same shape. It ran for under 0.05% of the time, so its hit rate played no part.

## The table

Each cell has the three runs. A dash is a mark that had not been reached when the load ended.

| | off | on |
|---|---|---|
| **Rows a second,** prompts' and answers' | 494, 573, 556 | 536, 550, 520 |
| Tokens a second, in all | 143, 101, 95 | 113, 115, 129 |
| The median stream's | 0.75, 0.46, 0.41 | 0.50, 0.54, 0.62 |
| Drafts a second | | 0, 0, 0 |
| **The limit for the work of those 60 s,** s | 22.6, 24.1, 23.1 | 22.9, 23.5, 24.3 |
| Time over the limit | 2.7, 2.5, 2.6 | 2.6, 2.6, 2.5 |
| **Start-up,** s from the command: loading begins | 14.1, 11.0, 11.0 | 13.0, 12.6, 14.9 |
| Half of the stages have loaded | 20.1, 11.4, 11.4 | 13.4, 13.0, 15.3 |
| 90%, which of four is the last | 21.6, 11.5, 11.6 | 17.9, 15.7, 18.5 |
| **Prefill,** s from the load's start: half of the first 300 have a token | 81, 67, 64 | 74, 62, 78 |
| 90% | –, 112, 106 | –, 112, – |
| The last | –, –, 117 | –, –, – |
| Still without one at 120 s | 73, 8, 0 | 34, 9, 56 |
| **Decode:** half, 90% and the last of them have 50 tokens, or their end | – | – |
| How many had, at 120 s | 123, 93, 87 | 104, 95, 112 |
| **Requests,** s: the typical first token | 30, 34, 31 | 31, 28, 33 |
| The slowest 1% | 104, 85, 82 | 96, 84, 101 |
| The typical gap between tokens | 1.2, 2.3, 2.6 | 1.6, 1.8, 1.4 |
| The slowest 1% | 2.0, 3.6, 3.6 | 3.0, 3.1, 2.5 |

The first tokens' times leave out requests that had none yet, so the true ones are worse.

Each stage's time, in percent, in the run with the median rows a second. The window ends about when 90% of the prompts are done, or earlier.

| stage | off: 1 | 2 | 3 | 4 | on: 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|---|---|
| **Products,** with norms and rounding | 84.3 | 85.9 | 83.7 | 84.5 | 84.1 | 84.7 | 84.2 | 83.9 |
| Attention | 5.7 | 6.0 | 6.0 | 5.8 | 6.4 | 6.7 | 7.0 | 5.7 |
| Readout and sampling | | | | 4.3 | | | | 5.3 |
| Drafter | | | | | 0.0 | | | |
| Python | 6.2 | 4.2 | 4.1 | 3.3 | 7.3 | 4.2 | 4.0 | 3.4 |
| Disk: handing pages to the store | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.0 |
| Waiting for a batch that is on the wire | | 1.2 | 3.1 | 0.3 | | 1.7 | 2.5 | 0.0 |
| Waiting for the stage before | | 1.1 | 1.3 | 0.1 | | 1.0 | 0.6 | 0.0 |
| Waiting with no row ready, or for the token budget | 2.1 | | | | 0.5 | | | |
| The probe itself | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |
| *Beside these:* sending and receiving, percent of a core | 11 | 12 | 11 | 10 | 11 | 11 | 11 | 10 |

A link carries 18 Mbit/s. Each stage also writes 29 MB/s of KV pages to disk, in another thread.

## How it was counted

**The limit** is the window's products at the peak, and then its keys and values at the memory's speed. A row is 3.2 billion operations, and 0.2 more if it is sampled. A step reads each of its streams' caches once.
After each run, 28 threads did 5.0 to 5.4 trillion 8-bit operations a second, and read 103 to 107 GB/s. That gives 18 to 21 s of products, and 3 to 4 s of attention.
It takes the rows that the ring chose to run as given, and charges nothing for fetching weights. By the same count the first 300 prompts, of 60,657 tokens, need 37 s.
The delays alone would allow a stream 6.25 tokens a second.

**The shares** are timed spans of each stage's computing thread, and Python is what no span covers. A step is one compiled call, so after every fourth the probe runs one layer's attention again, alone.
That gives attention's part of the layers' time, and products are the rest. Sending is the processor time of the event loop's thread.

## Why the last were last

- **Start-up: more work.** With a draft model the first stage loads for 3 to 5 s, where the others take 0.4. Only the very first start, which rounds the weights, took 6 to 7.5 s on all.
  The 11 s before loading begins were not broken down. Reading the weights from memory would take under 0.1 s.
- **Prefill: waiting for others, by design.** Each run's four slowest were fifteen requests in all. Matched to the load by time and length, fourteen were the largest tenant's, and the other may be.
  It has 80 of the 300 streams, and tenants take turns. They were sent early, at 12 to 35 s, and most had prompts of ordinary length.
- **Decode: waiting for prompts.** About four rows in five are prompts'. The ring is offered 1,200 of those a second during the ramp, and runs 550.
- **No stage was slower, and nothing failed.** The last stage is the bottleneck by a few percent, since it has six layers like the others and the readout too.

## What surprised us

**The runs with the most tokens a second did the least work.** The one with 143 ran the fewest rows, and left 73 requests unstarted. The one with 95 started them all.
While prompts are queued, tokens a second show mostly how the ring split its time. We do not know why that split differs between runs. On such a machine, compare rows a second.

**These prompts count as long.** One of 200 tokens takes a stage more than the 0.25 s of `ring/scheduling/long_prompts.py`. So they go a layer at a time, and the layers' calls have only 60 to 74 rows on average.

## What to do first

1. **Make products cheaper.** They take 51 s where the peak needs 20. Everything else, waiting included, comes to 16%.
   On AVX2, Q8_0's dot product needs two multiplying instructions and two changes of sign where the peak counts one instruction. So by arithmetic its own ceiling is half the peak, and it is at 0.8 of that.
   Tuning this kernel can gain little: it takes narrower numbers, or VNNI or AMX.
2. **Run fewer prompts' rows here,** by computing prompts on other machines, or by a second ring. Even at the limit this machine could only just keep up with the ramp.
3. **Leave the drafter, the links and the scheduler's waits alone at this load.** No draft is sent, and removing every wait would gain under 5%. Python and attention are worth about 5% and 6%.

With VNNI the same job has made 530 tokens a second, so attention and Python will weigh more there. That machine needs a table of its own, as does a run long enough for the first answers to end.

## Making it again

```sh
python -m experiments.time_table FOLDER_OF_THE_1.7B "LOAD --url" --threads 7 -- \
    --quantize q8_0 --kv-cache-tokens 262144 --speculation off    # Or --draft-model FOLDER_OF_THE_135M.
```

`LOAD` is any command that takes a URL last, streams with `return_token_ids`, and opens a connection for each request. The one used here is not in the repository.
