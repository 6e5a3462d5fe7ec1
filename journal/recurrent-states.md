# Recurrent layers under a draft tree

**The choice.** Gated DeltaNet runs as the plain recurrence, one row after another, so a state's bits depend on its path
alone. Everything that we keep of it is then only a cache, and no decision about what to keep can change a token:

| a sequence keeps | for the 35B, over all layers | what it is for |
|---|---|---|
| one *working* state, just before its newest committed row | 66 MB | Committed rows update it in place. |
| a *log* of its drafts' projections | 1 MB a draft in flight | Each step *replays* the drafts' ancestors from the working state, into scratch memory. |
| a *snapshot* every 480 tokens; the newest is its *anchor* | 66 MB each | The prefix cache, twins and failover |
| its rows' inputs since the anchor | 8 KB a row, on each stage | Whatever else is missing is found by running those rows again. |

Drafts up to 8 deep cost a layer no more than our timings' noise, and drafts 192 deep double a step of 16 rows. The protocol
gained one field, `Window.root`, and even that is only advice.

**The problem.** Three layers in four of Qwen3.5 hold a matrix that each token overwrites. Relay needs the opposite: a row may
have four children, a reject goes back a trip's worth of rows, a lost window goes back further, and a twin starts in the
middle. vLLM and llama.cpp keep a state for each draft, which at 66 MB allows a few. Our trees have hundreds of rows in flight.

## The options

Microseconds a row, for one layer's mixer on one core, with states that come from memory. Two runs of
`python -m experiments.recurrent_states`, which holds the rivals, at a load of 54 on 32 cores. So only large differences count.

| | a committed row | one draft, 8 deep | 16 drafts, 8 deep | 32 deep | 192 deep | memory for a draft |
|---|---|---|---|---|---|---|
| **replay from a log** | 220, 176 | 708, 533 | 109, 75 | 205, 143 | 932, 617 | 1 MB |
| a state that lags | 266, 230 | 215, 181 | not timed | cannot | cannot | 2 MB, for the last 32 committed rows too |
| a state for each draft | 220, 176 | 242, 205 | not timed | not timed | not timed | 66 MB |

- **A state that lags** was the plan. A row reads a state from at least 16 rows back, and attends to its ancestors since. It
  is three times as quick for a lone draft, and should cost the same at any depth that it allows. But the lag is part of the
  arithmetic, so it must be in the fingerprint. Deeper drafts need provisional states, a rewind below the state needs another
  remedy, and the rows since a snapshot must travel with it. Each is a rule that can give wrong tokens. With replay, the same
  mistakes cost time. The rival is timed without its convolution and norms, and with its sums in any order, which flatters it.
- **A state for each draft** is simplest, and 500 drafts in flight would take 33 GB.
- **No log.** Since lost rows are run again anyway, the log could go. It stays because a whole layer gains this much from it:

| ms a layer, 16 drafts, eight threads | 0 deep | 8 | 32 | 192 |
|---|---|---|---|---|
| replayed from the log | 2.4, 2.7 | 2.4, 2.5 | 3.1, 2.8 | 5.3, 5.1 |
| run again | 2.3, 2.6 | 3.2, 3.3 | 5.7, 5.0 | 16.1, 15.8 |

We had guessed 15 to 30 µs for a replayed row, and it is 45 to 70. It still matters little, because a step replays each
ancestor once however many rows share it, and because trees are deep only while the ring has time to spare.

## What a stage is told

A stage could not tell which drafts had been accepted: while they keep being right there is no rollback, and once a branch has
been taken no page is sealed either. The log would grow without bound. So each window names the *root*, the newest committed
row, and the working state follows it. Tests feed it random roots, and get the same bits. In the simulator without faults, no
stage runs any row twice.

At first the state included the root. But a lost window makes the first stage send its root again, so every stream fell back
to its anchor: a quarter of a second of lost messages under 100 streams made healthy stages run 8,490 rows again in one step,
outside every budget. The state now stops one row short, at the price of one replayed row a token, and that test reruns none. A
rebuild that goes further back [is sent from the anchor](bugs/h16-hybrids-deep-rebuild.md), as ordinary rows. A full log still reruns rows: with trees of hundreds of rows and a cache of only
80,000 tokens, a quarter of the drafts were run twice (nearly half, before dead branches gave up their entries).

## Snapshots

A hit reaches only as far as a snapshot. We considered reporting every cached page as a hit, and recomputing from the snapshot
inside the stage. But then a failover of 32 streams would hide thousands of rows in one step, unpaced and not pipelined.

A sequence leaves its last ten, which cover the 4,096 tokens that an agent may rewrite, and drops its older ones so that a long
prompt does not flush the cache. It also keeps the one where it parted from a cached text, as Marconi does. So a shared opening
that is followed by more than 4,096 tokens is computed twice, and found the third time.

Plain LRU was wrong for agents that take turns. With room for 28 idle states, four conversations of 5,000 tokens each pushed
the others' out, and every turn was computed whole. A turn's newest snapshot is now passed over four times before it is evicted,
and each recomputes 200. The bound of 512 for a turn that rewrites 4,096 tokens needs all ten, which on the 35B is about 30,000
tokens of cache for each conversation.

A snapshot is exported in pieces the size of a page. The mirror therefore carries it as it does pages, with no new message.

## Memory

A recurrent layer is allowed the memory that an attention layer's KV cache would take, and spends it on states: one for each
1,300 tokens of capacity on the 35B, and 16 besides. So the planner still treats all layers alike. The price is that a ring holds as many
tokens as if all 40 layers were attention, a quarter of what it could for one very long sequence. Each sequence needs three
states, which the KV budget ensures by granting it at least the pages that go with them.

## Sliding windows

They use the same mechanism: a window's keys and values are *attachments* to pages, as snapshots are. A sequence lets go of them
as its sealed text moves on, and leaves the same two stretches in the cache. That bounds the memory that is touched. The planner
still counts every layer in full, since many short sequences do need it all, and the KV budget counts only pages.
