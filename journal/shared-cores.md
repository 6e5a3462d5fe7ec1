# Idle threads sleep, each on its own core, and never yield

**A kernel thread with nothing to do spins for about 250 µs, and then sleeps on a core of its own.** With a busy loop on every
core, a stage keeps 0.41 to 0.45 of its speed, where it kept 0.11 to 0.24. A fair share is 0.5. [A whole ring](#a-whole-ring)
needed two more changes, which a benchmark of one stage could not show.

**The problem.** With an equal competitor on each core of one machine, a ring fell to a tenth of its capacity. A waiting thread
called `sched_yield`. On an idle core that is a polite spin. On a contested one it hands the competitor a whole time slice, so
helpers missed nearly every job, and the caller ran alone on half a core.

**Why sleeping works.** When one thread loses its core in mid-task, the others soon sleep, and so all their competitors run at
the same time. When it is back it wakes them, and the scheduler owes them time. The threads thus fall into step, which is known as
*implicit coscheduling*. They sleep on an `eventfd`, since Linux tries to move a pipe's reader to its writer's core.

`python -m experiments.shared_cores` runs a quarter of SmolLM2 on all cores. The first three rows are ranges over four virtual
machines of 8 cores, and the last is one such machine, one run each:

| | kept, with 8 rows a step | 64 | 256 | rows a second alone, with 8 |
|---|---|---|---|---|
| yielding | 0.19 to 0.24 | 0.14 to 0.22 | 0.11 to 0.13 | 5,900 to 8,100 |
| sleeping after 5 µs | 0.25 to 0.38 | 0.24 to 0.37 | 0.32 to 0.36 | 3,000 to 4,600 |
| after 50 µs | 0.30 to 0.32 | 0.34 to 0.43 | 0.33 to 0.40 | 6,200 to 10,100 |
| **after 250 µs, on its own core** | 0.41 | 0.45 | 0.45 | 8,600 |

The spin must outlast the ordinary waits within a step. A thread that sleeps through one loses its core out of turn, and is then
out of step with the rest. We first concluded that longer spins made no difference, from runs made one after another on a noisy
machine. Interleaved every third of a second, on 6 cores, 50, 150, 250 and 500 µs kept 0.42, 0.45, 0.49 and 0.45 with 256 rows.

## A whole ring

SmolLM2 on four machines, offered twice its capacity, ran 6,100 to 7,400 rows a second with no competitor. Each figure is a
minute or so of one run, and the mix of prompts and tokens drifts, so they are good to about a tenth.

| rows a second, with a busy loop on every core | of one machine | of all |
|---|---|---|
| 250 µs alone | 1,500 to 2,300 | |
| and short time slices | | 2,300 to 2,500 |
| and each thread pinned for good | | 3,500 to 4,100 |
| sleeping on its own core | | 2,000 to 2,550 |
| that, and short time slices | 2,300 to 2,700 | 2,600 to 3,050 |
| **those, and full steps** | 2,900 to 3,300 | 3,600 to 3,950 |

The last row is 0.46 and 0.56 of the earlier runs' middle. It has no baseline of its own: in its first 50 s, before any
competitor of ours began, the machine in question was already that slow, and we do not know why. Nothing was replaced in any run,
and no spare was free.

- **Threads woke on top of each other.** A real stage sleeps between steps, and with no core idle Linux put its eight threads on
  four. Three competitors hardly noticed us. Pinning cures that best, but a pinned thread cannot move to an idle core when the
  gateway or the stage's own event loop takes its place. We did not measure that cost. So a thread is confined only while it
  sleeps, and only if the worker has as many threads as cores.
- **A thread that wakes must wait out its competitor's slice,** unless its own is shorter. A worker asks for 100 µs, which
  does not change its share. Linux heeds that from 6.12.
- **The slow stage paid its fixed cost twice as often as it need,** because the first stage sent it half steps. See
  [the overload runs](overload-on-machines.md).

**An 8B's single stream** was suspected of being 9% slower for the pool. We could not show it. One row through nine layers took a
median of 16.9 ms at `0eb620f`, 16.8 with the 50 µs pool, and 17.3 with the longer spin and other changes to the kernels, over four
alternating rounds. Later rounds differed by up to 40% either way, as the host's load changed. Interleaved in one process, with
20 ms between steps, the 50 µs pool took 19.7 ms and the present one 19.4.
