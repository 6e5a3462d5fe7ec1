# A ring fits the machines that there are

**Conclusion.** `--stages` is a target. A broken ring with no spare is split among those that are left, and a ring that works changes
its split by a planned move, `Plan.next`. One mechanism serves growing back, `relay drain` and a new order of cities. Under 300 streams a lost
city or machine now costs a gap of 20 to 21 s, where every stream used to fail. Nearly all of that is computing the streams again.

## The problem

With no spare, one lost machine stopped a ring until it returned, although any of the other three could hold the model. `split_again` gave up
with fewer machines than `--stages`. A spare with a full disk exited each time that it was given a stage.

## What it costs

`python -m experiments.wan_faults city machine`: the toy on `harbourline`'s real packets, `steady` at a sustained 300 streams, and no spares. The whole cluster
and its clients had four cores of a busy Xeon Ice Lake. Each figure is one run. Every request was complete and exact.

| | longest gap: city, machine | speed meanwhile | gap as it grows back |
|---|---|---|---|
| Before | As long as the fault, and 17 s more | 0 | |
| Split again after 10 s | 26.1, 27.2 s | 1.44, 1.43 | 13.6, 16.6 s |
| and wait less where that keeps the bound | 19.6, **21.4** s | 1.21, 1.73 | 13.8, 14.3 s |

The speed is over 1 because three cities make a shorter trip, three workers leave the cores freer, and few prompts arrive just after a gap.

**The floor.** The streams hold about 240,000 rows. The longest of three stages has three layers, at a modelled 20 µs a row each: 14 s. Noticing takes
1 to 2 s, and the wait 3 s. So the gap is within 10% of what this design allows.

**The next gain** is to keep pages across a split. A survivor drops the KV cache of the layers that it keeps, since a page holds a whole range. If it kept those, and
computed only its one new layer from the stored outputs of the stage before, the 14 s would be 5, and growing back would be nearly free. That needs a cache by layer, and was not built.

## Choices

**How long to wait.** A machine that returns in time saves two splits, and with stored pages nearly all the computing. So the wait stays 10 s. The first guess was that
this would meet a bound of 20 s, and it missed by 7. A flat 3 s would split a ring at every crash of a worker, which restarts in about 5 s, and would throw away agents' long
contexts for a short pause. So `patience_s` cuts the wait only where that can keep the bound, and no other ring serves. The price: at such a load, an absence of 4 to 10 s costs two splits.

**After a power cut** the wait is 50 s, from the first machine's return. Machines boot tens of seconds apart, and every stored page belongs to the old split ([T1781](bugs/t1781-a-restarted-ring-came-back-short-and-cold.md)).

**A machine that comes and goes.** Timed by each absence alone, one that is away for 5 s in every 10 is never left out. So close absences add up. And one
that is back for 15 s at a time would cost two splits a cycle, so its probation grows fourfold each time (`absences.py`).

**Growing back.** Dissolving the ring and forming it afresh was simpler, but the newcomer would fetch its layers while nothing served, and the machines might
change places and lose their stored pages. So the split is named first, and the plan remembers the former places. A ring that starts is not open, so
new requests would have had 503s during a long load: a planned split counts as open, and they wait.

**Neighbours' layers.** In an even split, a stage's new layers lie within its own and its neighbours', so a worker needs no plan for each possible loss. They go to disk and not to
memory, which the KV cache has. The toy's layers are too small to show the gain. It is the time to fetch up to two thirds of a stage from a gateway.

**SIGTERM** still lets the streams finish, and shrinks nothing first. It usually means a restart, or that every machine is stopping, and then two splits would be for nothing.

**A full disk.** `/dev/shm` is 64 MB in a container, and would hold a second copy. So a worker fetches one tensor at a time into its own memory, and packs it there. The planner already counts that memory.

## Another order, or forwarding

Another order costs a new split, and gains only the difference between two detours. These are `harbourline`'s trips, of 160 ms when all is well:

| cut | forwarded | in the best other order | the ring |
|---|---|---|---|
| Sydney, Melbourne | 230 ms | 200 ms | moves |
| Melbourne, Perth | 190 | 200 | stays |
| Perth, Brisbane | 190 | 200 | stays |
| Brisbane, Sydney | 210 | 200 | stays: under 8% |

So forwarding comes first, and a ring moves only after a minute of it (`ordering.py`). Once it has moved, the bad link is no longer measured, and the old order looks
best again. So detours are remembered for an hour, and a ring goes back only while idle, when a wrong guess costs nothing.

One run on real packets cut Sydney from Melbourne under 12 streams, on cores that other tests also used. Forwarded, it had 0.62 of its speed. After 61 s it moved,
with a gap of 1.5 s, and then had 0.91. The trips alone would give 0.70 and 0.80.

In two runs before that the ring never moved, and served on at 0.72 and 0.80 of its speed. The cut had come before Melbourne had its neighbour's layers, and it was also Melbourne's way to the only gateway.
**Fetching layers is not forwarded.** `relay status` said whose layers the new split was waiting for.
