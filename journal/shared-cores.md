# Idle threads sleep, and never yield

**A kernel thread with nothing to do spins for about 50 µs, and then sleeps.** With a busy loop on every core, a stage now keeps
0.30 to 0.43 of its speed, where it kept 0.11 to 0.24. A fair share is 0.5, and the aim of 0.4 is met only at times.

**The problem.** With an equal competitor on each core of one machine, a ring fell to a tenth of its capacity. A waiting thread
called `sched_yield`. On an idle core that is a polite spin. On a contested one it hands the competitor a whole time slice, so
helpers missed nearly every job, and the caller ran alone on half a core.

**Why sleeping works.** When one thread loses its core in mid-task, the others soon sleep, and so all their competitors run at
the same time. When it is back it wakes them, and the scheduler owes them time. The threads thus fall into step, which is known as
*implicit coscheduling*. They sleep on an `eventfd`, since Linux tries to move a pipe's reader to its writer's core.

`python -m experiments.shared_cores` runs a quarter of SmolLM2 on all cores. These are the ranges over four virtual machines of
8 cores, one run each:

| | kept, with 8 rows a step | 64 | 256 | rows a second alone, with 8 |
|---|---|---|---|---|
| yielding (before) | 0.19 to 0.24 | 0.14 to 0.22 | 0.11 to 0.13 | 5,900 to 8,100 |
| sleeping after 5 µs | 0.25 to 0.38 | 0.24 to 0.37 | 0.32 to 0.36 | 3,000 to 4,600 |
| **sleeping after 50 µs** | 0.30 to 0.32 | 0.34 to 0.43 | 0.33 to 0.40 | 6,200 to 10,100 |

A short spin halves the speed on a quiet machine, because helpers then sleep between a step's jobs. Ten times longer, and a pipe
in place of the `eventfd`, could not be told from the choice on a noisy machine. This measures one stage, and not a whole ring.
