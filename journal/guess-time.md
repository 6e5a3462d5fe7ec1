# The early head's real time

*This tells of the two drafters of commit 9fe4d89, where its scripts run. [One cheaper drafter](cheaper-drafter.md) has replaced them.*

**The problem.** The first stage's process is short of real time ([the head's own time](head-time.md)). A pass of the early head
was dozens of small NumPy calls under the interpreter's lock, and its attention read 512 bytes for every cell of the context.

**What we did.**
- A guess is now a handful of compiled calls that release the lock and share their work between threads.
- The memory holds two bfloat16s in each float of its plane (`guess/plane.py`), so there is half as much to read. Training
  rounds in the same places, and served chances are within 0.001 of trained ones on average.
- Values whose weight is under 0.0001 of the largest are not read. They are listed first, so that the rest can be prefetched;
  an earlier try without that gained nothing. A cut at 0.001 moved chances by about 0.002 more, and saved little.

Microseconds a row, from `experiments/guessers/real_time.py`: 180 rows of 90 streams at a context of 1,500. Each is the median of three
runs on a nearly quiet machine. *After* includes [hindsight](hindsight.md), which *before* did not have.

| | guess, 1 thread | guess, 5 threads | note | absorb | a call of one row, context 850 (one run) |
|---|---|---|---|---|---|
| before | 36.5 | 16.7 | 0.9 | 1.1 | 142 |
| after | 33.4 | 11.1 | 0.7 | 1.2 | 123 |

On a machine with more work than cores, all of these about double. That is where our earlier figure of 74 came from, and it had led
us to expect more from halving the memory than a quiet machine shows.

Of 32 µs on one thread, the MLPs and attention now take 12, hindsight 2, the output matrix 6, the shortlist 9 and the chances 0.5.
So half of what is left goes by the vocabulary: it is spent on logits and noise for tokens that cannot win.
