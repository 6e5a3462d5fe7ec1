# The seeded simulator, and what it found

**The problem.** The faults that break a distributed protocol are coincidences, such as a late message that meets a
rollback during a failover. A real cluster meets few of them in an hour, and cannot repeat one.

**The choice.** Deterministic simulation, as in FoundationDB and TigerBeetle. Relay's protocol is written as state
machines that do no I/O and take the time as an argument. `python -m tools simulate` runs those production state machines, with
real model layers, on a fake clock, network and etcd. One seed fixes the cluster, its requests and its faults, and takes
about two seconds of one core. It found three bugs, one of which gave a wrong token. Real sockets and threads are beyond
its reach, so [we also test from outside](checking-from-outside.md).

At first the simulated nodes had their own copies of the code between the sockets and a stage. Now [the real workers and
gateways run](simulating-real-nodes.md), whole.

## A clean run meant little at first

The first 200 seeds passed. To see whether that meant anything, we removed two safety checks in turn, and they *still*
passed. One check drops messages from before a stage was replaced (an old *generation*). The other drops a sequence's
rows from before its last rollback (an old *epoch*). Random faults almost never produced the case that either check
exists for, so we made the faults more deliberate:

- **Echoes.** A message that is repeated on its own connection seldom outlives its generation. Now old messages are
  repeated for seconds, on whichever connection their sender has by then. That caught the missing check of generations
  in 5 seeds of 48.
- **Ambushes.** Without the check of epochs, nearly every stale message is still dropped for starting at the wrong
  position, and the rest seldom change a token. Checking every stage's output, and not only the final tokens, caught it
  in 0 seeds of 48. We also had to replay exactly the old message that would fit next. That caught it in 3 of 48.
- **Drafters that are often right.** A drafter with random weights would hardly ever be accepted, so deep trees would go
  untested. Most seeds use a drafter that has been told the answers. Every tenth runs the toy with its real one.

## What it found

| bug | seen in |
|---|---|
| **A wrong token.** After a late answer from the verifier, committed rows could share the last stage's step with an earlier sample of the same sequence. That misaligned the history that repetition penalties read. | 1 seed of some 5,000 |
| New requests took a full ring's free room ahead of a stream that was recovering, until that stream timed out. | 1 of some 5,000 |
| After a pause, a ring of one stage divided its queue by a trip time of a microsecond, and held rows back for 20 hours. | 1 of some 4,000 |

All three lay far beyond the 200 seeds of the test suite. So run `python -m tools simulate --seeds 0:10000` after changing the
protocol or the scheduler. What a seed does changes with the code, which is why each bug has left a named test, and not
a seed.
