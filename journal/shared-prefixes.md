# A shared prefix is read once a step

**Streams that hold the same pages of a segment put their queries through the same tiles.** For 32 streams on four system prompts
of 4,000 tokens, a step's attention takes 27% of the time that it did. No bit changes. A ring gains far less than that, because its
steps carry few streams each: see the end.

**The problem.** With one row a stream, attention is bound by memory. On SmolLM2-1.7B a stream of 4,448 tokens reads 38 MB a layer, which is
over half of the layer's weights in 8 bits. Agents of one tenant hold the same pages for nine tenths of that, and each read them for itself.

## The design

Hydragen and cascade attention split a softmax at the end of the shared prefix, and merge the halves. That would make a row's bits depend on
who shares its step. But our softmax is already [cut at every 512 positions](long-attention.md), and a query's result in a segment does not
depend on the other queries of its tile. So only the list of tasks had to change (`kernels/attention_plan.py`).

- For each segment, rows are sorted by its first and last page. Rows whose pages all agree, and whose paths are in place there, form a *run*.
  A run is tiled as one sequence's rows were.
- The segment in which streams part is not batched. Up to eight runs that begin with the same page form a *bundle*, which one thread takes
  head by head. So what they share still comes from memory once. Prefixes under 512 tokens gain in this way alone.
- Only page numbers are compared. So any depth of sharing works, with windows too, and nothing is kept between steps.

The scheduler already made a prompt wait for another that is about to cache its prefix. `tests/simulator/test_shared_pages.py` shows that
streams then hold the same physical pages on every stage, when they come together and after a failover.

## Figures

`experiments/attention.py`: milliseconds a layer with the 1.7B's heads, on four threads of a busy Xeon Ice Lake, one run each.

| streams × rows, own + shared slots | before | shared | shared, [8 bits](int8-kv-cache.md) |
|---|---|---|---|
| 8 × 1, 448 + 4,000, 3 prefixes | 10.9 | 5.4 | 2.8 |
| 8 × 5, likewise | 15.0 | 8.6 | 4.5 |
| 32 × 1, 448 + 4,000, 4 prefixes | 42.0 | 11.4 | 6.1 |
| 32 × 5, likewise | 73.9 | 26.6 | 17.6 |
| 64 × 1, 512, nothing shared | 8.2 | 7.7 | 3.2 |
| 8 × 1, 4,448, nothing shared | 10.3 | 12.4 | 4.8 |

The last two rows' first two columns run the same reads, and show the noise. These figures are from before partial results were kept together.

## In a ring

SmolLM2-1.7B served 32 agents of four tenants, across the four cities' delays, with speculation off and seven threads a stage. All stages were on
one 32-core AMD EPYC. Each run was measured for 25 s, after a ramp of 15, in turn. These runs did not check answers against the reference.

| | median stream, tokens a second | total |
|---|---|---|
| 0.6, `q8_0` | 2.25, 2.21, 2.16 | 72, 71, 69 |
| both options `int8`, with shared prefixes | 3.19, 3.23, 3.25 | 102, 103, 104 |

**That is 1.46 times, and the aim was 2.** A trip fell from 452 to 310 ms, of which 160 are the links', so the stages' part did halve.

The rest is an estimate, from those times. The first stage spreads streams evenly round the ring, so a step has about three, of two tenants. It then
reads 400 MB of weights and 230 MB of prefixes for three rows. Every stage is always busy, and here they share one machine's memory. Steps of one
tenant each would read a quarter as many prefixes and 40% as many weights in a trip, and would seldom queue. So the next gain is in the scheduler:
a new stream should wait once for its tenant's step. It must then not cost speculation its pipelining. Prices, too, still count a shared prefix for each stream.

A first try held a stream's newest token while a larger group with the same first 1,024 tokens was in flight. It could only be run on the 135M, with one
thread a stage, where prompts overloaded the ring. The median stream got 2.97 tokens a second with it and 3.39 without, in one run each. That
does not test the estimate, and it was not kept.
