# The seeded simulator, and what it found

*The choice.* Run the real state machines on a fake clock and network, from a seed.

## The problem

The faults that break a protocol are coincidences, and real clusters meet few in an hour. The state machines take time
as an argument, so `relay simulate` runs them, with real layers, on a fake clock, network and etcd. A seed takes about
1.5 s of one core on a busy machine. Sockets, threads and the etcd client are beyond its reach: `relay chaos` covers those.

At first its workers also had their own copy of what lies between those and a stage, which left out the check of a
peer's plan and the pacing of the mirror. Both kinds of worker now run `worker/switchboard.py`; the 30 seeds that we compared
ran exactly as before. The simulated gateway and links stay the simulator's own, since they hold little but I/O.

## A clean run meant little at first

The first 200 seeds passed. So did they with the epoch fence removed, or with the generation fence on verdicts.

- Repeating a frame on its own connection seldom crosses a generation. Old frames now **echo** for seconds, onto
  whichever connection their sender has by then. That caught the missing generation fence in 5 seeds of 48.
- Without the epoch fence, position checks still drop nearly every stale window, and the rest seldom reach a token. A
  **watchdog** on each stage's output was not enough: 0 seeds of 48. It took an **ambush** as well, which replays
  exactly the old window that would fit next: 3 of 48.
- Heads with random weights would hardly ever be right, so most seeds use heads that have been told the answers.
  Every tenth runs the toy with its real ones.

## What it found

| bug | seen in | named test |
|---|---|---|
| **A wrong token.** After a late verdict, committed rows could share the tail's step with an earlier sample, and misalign the history that penalties read. | 1 seed of some 5,000 | `tests/ring/test_tail.py` |
| New requests took a full ring's room ahead of a recovering stream, until it stalled out. | 1 of some 5,000 | `tests/simulator/test_stories.py` |
| After a pause, a ring of one divided its queue by a trip of a microsecond, and held rows back for 20 hours. | 1 of some 4,000 | `tests/ring/test_pace.py` |

All three lay far beyond the 200 seeds of the test suite. Run `relay simulate --seeds 0:10000` after changing the
protocol or the scheduler. A seed's story changes with the code, which is why each bug leaves a test instead.
