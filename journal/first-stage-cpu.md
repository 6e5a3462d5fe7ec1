# The first stage ran out of CPU time

*Later changes: the Python dictionary that was kept beside the compiled trees [is gone](one-step.md), and the drafter
timed here has been [replaced](cheaper-drafter.md). Its scripts run at commit 9fe4d89.*

**The problem.** In [virtual time](README.md#the-setup-behind-the-figures), where Python costs nothing, 300 streams of
`steady` ran 2.44 times as fast as with speculation off. Real processes reached about 2.0 (10.2 tokens a second; 9.5 to
10.5 over three runs on 32 quiet cores). Three stages ran at their modelled cost, which is 5 ms a step and 40 µs a row.
The first stage did not. It also schedules and drafts, and its one Python thread was never idle.

**The choice.** Keep all draft trees in arrays, and work on them in a few compiled (Numba) calls a step. Do the same for
the drafter's forward pass. Tuning and these two changes took the median stream to about 14 tokens a second, within 2 to
5% of virtual time.

## Tuning came first

Of each second of that thread, on a machine with other work, 0.32 went on kernels, 0.29 on choosing drafts, 0.11 on the
verifier's answers, 0.10 on reading the drafter's output, and 0.15 on building and admitting each sequence's rows. The
cost grew with the number of sequences in a step, which is over a hundred, and not with the number of rows.

| tried | result |
|---|---|
| Run the drafter while the step waits out its modelled time, not afterwards. Collect garbage less often. Use five threads and not four. | From **10.2 to 10.9** tokens a second (10.83 to 11.00; three runs each, alternately). Kept. The drafts are still not used until both modelled times have passed. |
| Look for new drafts only below each sequence's latest rows | Looking fell from 0.19 of the thread to 0.14, and rows rose from 5,500 a second to about 7,400. There was no loss in virtual time. Kept, until the rewrite below. |
| Skip trees that have stopped growing | No change. We had guessed that the many small trees were the cost. It was the few streams of looping text, whose trees were 192 deep and were walked at every step. |
| Eight kernel threads | No gain that we could see. |
| Huge pages for Python's heap, through glibc's allocator | Worse: 4,300 rows a second against 5,000. |
| Compile the ring's modules with mypyc | It built in a minute, and then the first stage served nothing. We did not find out why. It would also have needed a C compiler to install. |

All but the first are single runs on a shared machine, so they show only large effects. Tuning ended at 12.1 tokens a
second, with the first stage at 60 to 78 µs a row.

## Draft trees in arrays

Every draft had been a Python object that was made, valued, walked and ranked one at a time. We moved the probabilities,
the trees and the n-gram index into arrays (now `speculation/tree/`), so that a step makes four compiled calls over all
sequences together. Only what exactness depends on stayed in Python: a dictionary from a parent and a token to a KV
cache slot.

Walking *every* tree at every step then took 0.6 ms. So we could delete the bookkeeping of which trees had changed, and
the rule that only the latest rows may grow. We checked the rewrite in virtual time, where old and new agreed within 3%
in eight cases.

| `steady`, 32 quiet cores, three runs each | median tokens a second | the first stage's measured step, ms + µs a row |
|---|---|---|
| Trees in Python (`bf9a2dd`) | 11.9, 12.1, 12.3 | 6.0+78, 8.7+60, 6.3+78 |
| With the drafter compiled (`eb33509`) | 12.3, 12.6, 12.7 | 6.4+61, 5.8+76, 6.6+64 |
| The same, with eight threads and not five | 12.1, 12.2, 12.9 | |
| **With the trees compiled too** (`a1b1a40`) | **13.5, 14.0, 14.0** | 7.8+46, 7.9+43, 4.3+58 |
| The same, with eight threads | 13.8, 14.0, 14.1 | 5.0+64, 5.9+42, 5.9+40 |
| In virtual time | 14.3 | 5+40 |

The trees were the larger gain, and more threads helped neither version. The first three rows ran alternately, and so
did the next two. `a1b1a40` also priced rows a little differently, which is worth 1% in virtual time. On very
predictable text (`repetitive`) the first stage was at its modelled cost already, and nothing changed.

**What it cost.** `make setup` compiles for 15 s longer, and the code is stiffer to change: Numba has no `None` and few
containers, and it mistyped two assignment expressions. A kernel that met a new argument type would stall every stream
while it compiled, so a test checks that none does.

## The drafter's forward pass

A pass was dozens of small NumPy calls, all holding the GIL, and its attention read 512 bytes for every token of
context. We made three changes:

- A pass is a handful of compiled calls, which release the GIL and share their work between threads.
- The drafter's KV cache is bfloat16, so there is half as much to read. Training rounds in the same places, and the
  served probabilities are within 0.001 of the trained ones on average.
- Attention does not read values whose weight is under 0.0001 of the largest. The rest are listed first so that they can
  be prefetched; an earlier try without prefetching gained nothing. Cutting at 0.001 moved probabilities by about 0.002
  more, and saved little.

These are microseconds a row, for 180 rows of 90 streams at a context of 1,500 (`experiments/guessers/real_time.py`).
Each is the median of three runs on a nearly quiet machine. *After* also does [residual
correction](residual-correction.md), which *before* did not.

| | drafting, 1 thread | drafting, 5 threads | adding a row to its KV cache | taking in feedback | a call for one row, at a context of 850 (one run) |
|---|---|---|---|---|---|
| before | 36.5 | 16.7 | 0.9 | 1.1 | 142 |
| after | 33.4 | 11.1 | 0.7 | 1.2 | 123 |

So the gain came mostly from threads, and little from reading less. Of 32 µs on one thread, the MLPs and attention took
12, the correction 2, the output matrix 6, picking the top few tokens under the sampling noise 9, and calibrating their
probabilities 0.5. Half of the time thus went on logits and noise for tokens that could not win, which is what [the next
drafter](cheaper-drafter.md) cut.

## Wrong guesses

- We expected to need more: splitting a step so that kernels overlap Python, or sending a batch before the drafter has
  run. With real time so near to virtual time, we built neither then.
- **A busy machine misled us twice.** At a load of 31 the compiled trees seemed to gain nothing (11.8 tokens a second),
  because the kernels' threads were starved. And with more work than cores the drafter's times about double. Our earlier
  figure of 74 µs came from there, and had made us expect more of halving its KV cache.

## Where it ended

Residual correction, and running the drafter on more rows, then raised virtual time to 14.8 tokens a second. The same
quiet machine still gave 13.7 to 13.9, and another gave 14.2 to 14.4. So at 300 streams the first stage had nothing to
spare, and probably spent the better drafts' gain on making them. On a slower processor nothing breaks: the first stage
measures its own cost, [the price of a draft](draft-budget.md) rises, and fewer are sent.
