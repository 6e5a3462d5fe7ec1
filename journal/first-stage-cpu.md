# The head's own time

*The choice: keep the draft trees in arrays, and work on them in compiled code. It stands, but the dictionary beside them has gone:
see [a step in three parts](one-step.md). Here "the head" is the first stage, a "guess" a draft token, and an "attempt" a sequence.*

**The problem.** In virtual time the budget made 2.44 times speculation off on `steady`. Real processes made about
2.0 (10.2 tokens a second; 9.5 to 10.5 over three runs on 32 quiet cores, with the quick heads). The stages' own meters said why:
three of them ran at their modelled 5 ms and 40 µs a row, and the head did not. Its one Python thread was never idle.

Of a second of that thread, on a machine with other work: kernels 0.32, choosing guesses 0.29, verdicts 0.11, reading the early
head's answers 0.10, cutting and admitting windows 0.15. The cost goes by the window, not by the row, and a step has over a hundred.

| tried | result |
|---|---|
| Run the early head while the layers' step waits out its modelled time, rather than after; collect garbage less often; five threads for four | **10.2 to 10.9** tokens a second (10.83 to 11.00; three runs each, alternately). Kept. The guesses are still not used until both modelled times have passed. |
| Look for guesses only after the latest window | Looking fell from 0.19 to 0.14 of the thread, and rows rose from 5,500 to about 7,400 a second. No loss in virtual time at 300 streams. Kept. |
| Skip trees that have stopped growing | No change. We had guessed that the many small trees were the cost. It was the few looping streams, 192 deep and walked at every step. |
| Eight kernel threads | No gain that we could see. |
| Huge pages for Python's heap, through glibc's allocator | Worse: 4,300 rows a second against 5,000. |
| Compile the ring's modules with mypyc | It built in a minute, and then the head served nothing. We did not find out why. It would also have needed a C compiler to install. |

All but the first are single runs on a shared machine, so they show only large effects.

That left `steady` at 12.1 tokens a second, and the head at 60 to 78 µs a row. Tuning had run out, so we changed the design.

## Trees in arrays

The cost went by the window because every guess was a Python object that was made, valued, walked and ranked one at a time.
Now the `Attempt` keeps only what exactness rests on: a dictionary from parent and token to cell. All opinion (chances, survival,
the n-gram index) lives in arrays in `ring/guessing/`, and a step makes four compiled calls over all attempts together.

Walking *every* tree at every step then took 0.6 ms, so the bookkeeping of which trees had changed, and the rule that only the latest window may
grow, both went. In virtual time the old and the new agree within 3% on eight cells, which is how we checked the rewrite.

| `steady`, median stream; 32 quiet cores, three runs each | tokens a second | the head's measured step, ms + µs a row |
|---|---|---|
| Python trees (`bf9a2dd`) | 11.9, 12.1, 12.3 | 6.0+78, 8.7+60, 6.3+78 |
| with [a compiled early head](first-stage-cpu.md) (`eb33509`) | 12.3, 12.6, 12.7 | 6.4+61, 5.8+76, 6.6+64 |
| the same, with eight threads for five | 12.1, 12.2, 12.9 | |
| **with compiled trees too** (`a1b1a40`) | **13.5, 14.0, 14.0** | 7.8+46, 7.9+43, 4.3+58 |
| the same, with eight threads | 13.8, 14.0, 14.1 | 5.0+64, 5.9+42, 5.9+40 |
| in virtual time, where Python is free | 14.3 | 5+40 |

The first three rows alternated, and so did the next two. `a1b1a40` also priced rows a little differently, which is worth 1% in virtual time.
On `repetitive` the head was at its modelled cost already, and nothing changed.

**What it cost.** 15 s more of compiling in `make setup`, and code that is stiffer to change: Numba has no `None` and few containers, and
it mistyped two assignment expressions. A kernel called with a new type would stall every stream while it compiled, so a test checks that none is.

**Wrong guesses.** We expected to need more: splitting a step so that kernels overlap Python, or sending a batch before the early head has looked.
With the head within 2 to 5% of virtual time, neither was built. And on a machine with other work the rewrite seemed to gain nothing (11.8 tokens a
second at a load of 31), because the kernels' threads were starved. Only the quiet machine showed it.

**Where it stands.** [Hindsight](residual-correction.md) and looking at more rows then raised virtual time to 14.8, but the same quiet machine still gave 13.7 to 13.9
(another gave 14.2 to 14.4). So the head has nothing to spare at 300 streams, and probably spends the better guesses' gain on making them. On a slower
processor the meter sees it, the price rises and guesses thin out; nothing breaks. What is left of its time is mostly kernels, of which [the shortlist](first-stage-cpu.md) is the next to cut.
The larger bound on `steady` is again [the hit rate](draft-budget.md).
# The early head's real time

*This tells of the two drafters of commit 9fe4d89, where its scripts run. [One cheaper drafter](cheaper-drafter.md) has replaced them.*

**The problem.** The first stage's process is short of real time ([the head's own time](first-stage-cpu.md)). A pass of the early head
was dozens of small NumPy calls under the interpreter's lock, and its attention read 512 bytes for every cell of the context.

**What we did.**
- A guess is now a handful of compiled calls that release the lock and share their work between threads.
- The memory holds two bfloat16s in each float of its plane (`guess/plane.py`), so there is half as much to read. Training
  rounds in the same places, and served chances are within 0.001 of trained ones on average.
- Values whose weight is under 0.0001 of the largest are not read. They are listed first, so that the rest can be prefetched;
  an earlier try without that gained nothing. A cut at 0.001 moved chances by about 0.002 more, and saved little.

Microseconds a row, from `experiments/guessers/real_time.py`: 180 rows of 90 streams at a context of 1,500. Each is the median of three
runs on a nearly quiet machine. *After* includes [hindsight](residual-correction.md), which *before* did not have.

| | guess, 1 thread | guess, 5 threads | note | absorb | a call of one row, context 850 (one run) |
|---|---|---|---|---|---|
| before | 36.5 | 16.7 | 0.9 | 1.1 | 142 |
| after | 33.4 | 11.1 | 0.7 | 1.2 | 123 |

On a machine with more work than cores, all of these about double. That is where our earlier figure of 74 came from, and it had led
us to expect more from halving the memory than a quiet machine shows.

Of 32 µs on one thread, the MLPs and attention now take 12, hindsight 2, the output matrix 6, the shortlist 9 and the chances 0.5.
So half of what is left goes by the vocabulary: it is spent on logits and noise for tokens that cannot win.
