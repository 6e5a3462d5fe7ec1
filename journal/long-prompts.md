# Long prompts go in turn, and everything else overtakes them

**A long prompt travels in chunks of its own, which clock themselves, and which a stage runs a layer at a time.** Ordinary steps go
between the layers. Prompts are read one after another, in an order that is fair between tenants.
[The benchmarks](benchmark-runs.md#agents-prompts) have the figures.

## Where the missing half went

On four machines, a prompt of 12,000 tokens took the 30B's shape 52 to 60 s, where one stage's work implied 31. We suspected the
links, at 0.1% loss, and the thread pool. A timeline (`experiments/stage_timeline`) showed neither: every stage was simply idle for
nearly half the time, and a chunk spent only 10 to 100 ms beyond its link's delay.

The first stage paces itself by an estimate of the slowest stage's cost, and slows down by up to half if it sees a queue. It took
any time at a stage beyond 21 times a step's *fixed* cost for a queue. A mixture of experts needs steps of 512 rows, which take far
longer than that. So each step looked like a queue, and the ring ran at half pace for good.

![When each of four stages was computing, before and after](plots/stage-timeline.png)

The first two runs are of a slice of four layers, on one busy machine: 23.3 s became 11.3, of which [integer
attention](integer-attention.md) saved about three. In the third, the slowest stage waits for under a second. The machines were virtual, and
the same work took them 27, 23, 29 and 11.5 s, presumably for what else their hosts were doing. So the goal of 20 s now needs faster
cores or kernels, and no scheduling.

![The four stages through one prompt, at 05ed902](plots/stage-timeline-now.png)

That is `05ed902`, on four other machines, with every page also written and synced. The stages computed for 25.3, 22.8, 23.3 and 20.0 s
of the 27.9, on 7.1 to 7.4 cores each. The slowest waited for 0.9 s, and its last chunk took 1.7 s to pass the others.

## The design

**No estimate paces a prompt.** A few more chunks are in flight than there are stages, and each that comes back lets another go. An
estimate still sizes the chunks, but a wrong one now costs only some fixed costs. That also mends recovery, where an idle stage's
stale figure for attention had held the working one at 35%. That figure is now the busiest stage's, too.

**A chunk's size** trades each chunk's fixed cost against the last one's passage through the other stages. With `T` seconds of
work, a fixed cost `f` and `S` stages, the best lasts `sqrt(f T / (S - 1))`. It is at most 2 MiB, and a tenth of a second a layer.

**Overtaking.** Queueing chunks at later stages is harmless only because tokens pass them. Batches still share one series of
serials, and each says up to which serial it has overtaken nothing. So a lost chunk is noticed as any lost batch is. After an ordinary
step, a chunk is owed as much time as that took, so decoding can take at most half of a stage from the prompts.

**Turns.** A prompt is due when it would have finished under an even sharing, and the first due is read. Equal prompts thus go
in order of arrival, an agent's next turn passes a cold prompt, and nothing starves.

**Shared prefixes** then come nearly free: when its turn comes, a prompt looks in the prefix cache again. One that shares text
still on its way round the ring follows it as a long prompt, however little it adds. Otherwise it would overtake the pages that it needs.
A short prompt that shares pages with one in the same step waits for the next step, and later stages do not merge the two. It waits only
if the backend says that it would then hit. Otherwise, on a recurrent model, like prompts would leave one at a time for nothing.

**Keeping a whole reply alive.** A stream has empty chunks. A reply that is not streamed has only its status line, which cannot be
taken back. An interim `102` would keep the status open, but Python's `http.client` takes it for the final one. So Relay waits until a lost
ring would have been reported, and then sends 200 and blank lines.

## The rules in 0.7

[The manual](../docs/architecture.md#one-token-round-the-ring) has what a user needs. These are the finer points.

A prompt that would take a stage more than a quarter of a second goes round the ring in *chunks*, each a batch of its own.

- **They take turns** (`ring/scheduling/long_prompts.py`). One prompt is read at a time, in the order of weighted fair queueing
  between tenants. When its turn comes it looks in the prefix cache again, so a shared prefix is computed once.
- **They clock themselves.** A few more chunks are in flight than there are stages, and each that comes back lets another go.
- **Everything else overtakes them** (`ring/lanes.py`). A stage runs a chunk a layer at a time, with ordinary steps in
  between, so a stream's token waits for one layer at each stage.

## What lost

| | |
|---|---|
| Mending only the test for a queue (commit `128381a`, with [integer attention](integer-attention.md)) | 33.1 and 30.2 s for one prompt, which is about as fast. But tokens still ride with chunks, and wait up to a second at each stage. |
| Small steps, in place of overtaking | Not built. To keep a chat within 2.5 times, a step could take 100 ms, or 40 rows. Those read most of the experts' weights, which alone takes about as long. |
| Chunks by the layer, with scratch memory allocated for each | The allocator gave 30 MB back to the system after every layer. Faulting it in again took 9% of a stage's time. It is now kept. |
| A second thread for ordinary steps; a callback between layers | Not built. The simulator could run neither. |

**Traps.** A recurrent layer's snapshot can be evicted between two layers of the chunk that is writing it, so the plan is checked
after each pause. A review found that such models never paused at all, since each chunk replayed the last row of the one before. And two more fields changed the first bytes of a batch's frame, by which the simulator chose what to tamper with.
It tampered with no batch at all, and only a test that counts fenced windows noticed.

**Left undone.** Nothing overtakes on a link, so chunks are paced there by its measured cost. A prompt's last chunk carries no drafts, and the drafter does without a long prompt's rows.
