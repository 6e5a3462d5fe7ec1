# Simulating the real nodes, and what a seed costs

**The problem.** [The simulator](seeded-simulator.md) ran the real protocol inside copies of everything around it: the
worker's and the gateway's main loops, their links, the computing thread's loop, and a node's dealings with etcd. Those
are `asyncio` code with sockets and a clock, so they had been written a second time, in 470 lines. Copies drift, and a
bug in the original cannot be found in its copy. A seed also cost over two seconds of a core, and we wanted 100,000.

**The choice.** Run the originals, on an `asyncio` event loop that lives in virtual time, as Rust's turmoil and madsim
do. That worked, and found a fault on its first run. **Making a seed several times cheaper did not work.** Its cost is
spread thinly over the production code, and with the real nodes a seed costs about a quarter more than it did.

## How the real nodes run

A node reaches the time, its peers and etcd through one small interface, `Host` (`control/host.py`). The simulator has a
second `Host`, and gives each node an event loop of its own, of 60 lines. Pausing a node holds back its loop's
callbacks, and killing it drops them.

| real | the simulator's own |
|---|---|
| The worker and the gateway, less the HTTP API: joining, heartbeats, draining on SIGTERM, exiting when unfit | The event loop, and a supervisor that restarts a node |
| Links: greetings, redialling with backoff, the queue while disconnected | A connection, which delivers in order like TCP |
| The etcd client, leases, compare-and-swap, the planner's election | etcd's server: keys, leases, transactions and watches |
| The computing thread's inbox and its turn | The thread itself |

It still does not see datagrams, so neither their parity nor one frame passing a less urgent one. Nor does it see TLS,
HTTP, `relay serve` and `join`, or a race between two threads. [Tests from outside](checking-from-outside.md) cover those.

The other design was to go on moving logic out of the `asyncio` code into state machines, until the copies held nothing
worth testing. We did not build it. What remained was mostly retries, timeouts and loops, which are clearest as
coroutines, and would have become callbacks only for the simulator's sake.

Three things were needed to keep a run a function of its seed:

- Three places in the production code went through a *set*, whose order changes from one process to the next. They now
  use lists.
- Pauses between retries come from Python's global random generator, so the simulator seeds that.
- A dead node's coroutines would be finished by the garbage collector, at any later moment, even in another run. So a
  killed node's tasks are cancelled at once, after its connections are gone. For the same reason only one simulation
  lives at a time.

## What the copies had hidden

The simulator's tests ran on the real nodes with no limit changed, and one failed. A stage keeps links open to the spares
that might replace the next stage, so that a failover need not wait for a handshake. It learns of spares by reading
etcd's members as it starts, and then ever more seldom. The copy had read them at a moment when everybody had joined.
A real worker in Melbourne reads before those in Perth have registered, and so had no link to Perth's spares for the
first few seconds. It now reads again whenever its next stage is a worker that it has not seen.

The copy of the computing loop had also drifted. It read its inbox in the middle of a step, which the real one never does.

## Why a seed is not cheaper

To show that a change leaves seeds alone, each run keeps a checksum of every frame read, every change in etcd and every
token streamed, with their times. `python -m tools simulate --seeds 0:200 --digests` prints them.

We expected a hot spot, in the model's arithmetic or in the reference decoder, that could be memoised. There is none.
These are shares of the time of 30 seeds, from a sampling profiler:

| where | share |
|---|---|
| Stages' steps and their messages, in Python: scheduler, draft trees, KV cache, sampler | about 45% |
| The simulator's own clock, event loop, network and etcd | 17% |
| Heartbeats, ring health and the planner | about 15% |
| The layers' kernel, with the cost of calling it | 8% |
| The reference decoder | 5% |
| Everything else | 10% |

No single line but the kernel's call takes 3%. Each pair below ran side by side on a busy machine, so only its ratio
means anything:

| tried | seconds a seed, before and after | same digests | kept |
|---|---|---|---|
| One garbage collection a seed, and no threads to load a tiny model | 2.70, 2.36 | yes | yes |
| Debian's Python, which is built with profile-guided optimisation | 2.36, 2.33 | yes | no |
| The 40 hottest modules compiled by Cython, unchanged | 2.52, 2.86 | yes | no |
| All of this entry, with three more kinds of fault and that hour's other changes (60 seeds) | 2.91, 3.67 | no | yes |

Memoising the layers could save 8% at most, and would hide the wrong KV cache slots that they are there to show. Fewer
heartbeats or shorter streams would make a seed cheaper only by making it a weaker test.

So 10,000 seeds cost five to eight hours of one core, depending on how busy its neighbours are. They divide among any
number of machines: give each its own range.

## Five seeds that failed

Five of the first 10,000 seeds failed, three of them with KV cache pages still held. No token was wrong, and each time the fault was
the simulator's. Since that is the convenient answer, somebody else checked each change.

- **Seeds 2194 and 5858** hung a first stage just before the run healed. Gateways believe a ring's last status for 5 s,
  because a real step may take that long. So the run took the ring for whole, and began its 10 s wait for free pages
  before the worker's own 10 s had passed. A run now also waits until no stage is hung. The reviewer showed that this
  would no longer notice a watchdog set to 20 s, so `test_stalls.py` now holds it to 11.
- **Seed 7101** hung one worker twice. The second hang gave its thread a new task, which a stuck thread cannot take. The
  watchdog saw a step of 9 s end, and rightly tripled its limit. A real slow step followed by a hang now has a test of
  its own.
- **Seeds 9308 and 9380** gave a worker other weights, and it was rightly refused. An hour earlier we had made any such
  error fail the run. It is now expected of that worker, and of no other.
