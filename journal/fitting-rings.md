# A ring fits the machines that there are

**Conclusion.** `--stages` is a target. A broken ring with no spare is split among those that are left, and a ring that works changes
its split by a planned move, `Plan.next`. One mechanism serves growing back, `relay drain` and a new order of cities. Under 300 streams a lost
machine now costs a gap of 18 to 20 s and a lost city 21 to 23, or up to 34 on an overloaded host. The aim is 20 s, and every stream used to fail. Nearly all of that is computing the streams again.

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
| and aim at 15 s, at a load of 26 | 15.3 s (machine) | 1.43 | 15.6 s |
| The same at a load of 45 to 55 | **27.7, 24.4 s**, and **24.0** for the first machine | Not seen in the 25 s | 27.7, 26.0, 28.4 s |

The last two rows had their first streams back after 2 to 3 s, where it had been 5.9. In the last, the ring made 600 to 900 tokens a second before each fault, against 1,860, and its streams were older.
Growing back has a modelled floor of 10 s, and took as long. So real cores probably set that gap: a row costs each layer 16 µs of them, or 31 s in all. It needs a run on quiet cores.

The speed is over 1 because three cities make a shorter trip, three workers leave the cores freer, and few prompts arrive just after a gap.

With the present waits, in three runs. The first had five or six cores, and the others four, of a host with a load of 30 to 70. The killed worker's first run had the last formula, which did not wait there either.

| | longest gap | speed meanwhile | gap as it grows back |
|---|---|---|---|
| A worker is killed | 18.0, 19.7, 17.7 s | 1.01, 0.86, 1.04 | 11.6, 14.4, 14.8 s |
| A city loses power | **21.0, 21.5, 22.8 s** | 1.18, 0.90, 0.90 | 12.8, **21.2, 25.0 s** |
| A worker pauses for 3 s | 3.4, 3.4, 3.4 s | 0.98, 1.01, 0.93 | |

The two long gaps of growing back came on four cores, which four stages fill, and in their runs' second fault. They were not traced.

**The floor.** Another loss of a city was sampled each second. The streams held 227,000 rows, and the two longest stages had three layers each, at a modelled 20 µs a row.

| | s |
|---|---|
| Noticing, and waiting out a pause | 3.9 |
| The rows alone | 13.6 |
| Their steps' fixed cost, at 1,200 rows a step | 1.4 |
| Filling the ring, the tokens of the streams that are back, and a full core | About 2 |

So nothing in this design could give under 17.5 s, and 20 s needs 85% of the rows' own rate from start to end. The busiest stage was never idle, and ran 14,400 rows a second, or 86%.
Its engine spent 80% of its time in the layers' kernels and 10% waiting out the modelled cost, and its process used a whole core. No small cause was left to remove.

**The next gain** is to keep pages across a split. A survivor drops the KV cache of the layers that it keeps, since a page holds a whole range. If it kept those, and
computed only its one new layer from the stored outputs of the stage before, the 14 s would be 5, and growing back would be nearly free. That needs a cache by layer, and was not built.
Nor would it help when a ring's first machine is lost: its neighbour must then compute three layers, whatever it has kept.

### On the final code

`python -m experiments.wan_faults` on `86e8e0c4`, twice, each on four cores of a Xeon Ice Lake whose load was about 50. Every stream was exact, and none failed.
Speeds are shares of the speed before, which itself drifted by up to three times on those cores.

| fault | streams | longest gap, s | speed meanwhile | aim |
|---|---|---|---|---|
| A link is cut both ways | 300 | 0.9, 0.9 | 1.08, 1.06 | 3 s; 0.6 |
| One way | 300 | 0.9, 1.0 | 0.89, 0.83 | The same |
| It flaps | 300 | 1.2, 1.0 | 0.93, 1.33 | The same |
| A new address | 300 | 1.4, 1.3 | 1.04, 0.71 | 5 s |
| A machine is lost | 300 | 18.6, 18.0 | 1.26, 1.16 | 20 s; 0.6 |
| A city is lost | 300 | **21.3, 21.3** | 1.26, 0.89 | The same |
| A pause of 3 s | 300 | 3.4, 3.4 | 0.86, 0.88 | |
| Two neighbours only dial out | 20 | 0.7, 0.7 | **Just under 0.80, and 0.65** | 0.8 |
| 1% loss | 20 | 0.4, 0.4 | 0.95, 0.99 | No cost |
| One thin link | 8 | 8.9, 1.7 | 0.75, 0.94 | No less than by TCP: 0.69, 0.91 |
| All of a city's links thin | 8 | 15.0, 7.9 | 0.00, 0.11 | No less than by TCP: 0.09, 0.00 |

Growing back cost gaps of 15 to 18 s. Each thin run had only two cores, and those are too uneven to rank datagrams against TCP.

## Choices

**How long to wait.** A machine that returns in time saves two splits, and with stored pages nearly all the computing. So the wait stays 10 s. The first guess was that
this would meet a bound of 20 s, and it missed by 7. A flat 3 s would split a ring at every crash of a worker, which restarts in about 5 s, and would throw away agents' long
contexts for a short pause. So `patience_s` cuts the wait only where that can keep the bound, and no other ring serves.
Two formulas for the wait were tried. The first aimed at 20 s exactly, so gaps landed on either side of it. The second aimed at 15 s, and waited as little as 1 s, so [a pause of 2 s split the ring](bugs/t2141-a-short-pause-splits-a-busy-ring.md).
Now it has three values:

| the streams take, to compute again | its worker was killed | it is silent |
|---|---|---|
| Up to 5 s, or over 20 | 10 s | 10 s |
| 5 to 20 s | None | 3 s |

Waiting 3 s for a killed worker too would be simpler, and gains nothing, since none restarts so soon. It would take that gap from 18 s to 21.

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
Fetching layers was not forwarded then.

## The rules in 0.7

[The manual](../docs/operate.md#with-no-spare) has what a user needs. These are the finer points.

| | |
|---|---|
| A machine is lost | After 10 s the layers are split among the others, or sooner if the open streams would take 5 to 20 s to compute again and no other ring serves: after about 1 s if its worker was killed, and 4 s if it is silent. A pause of up to 3 s never splits a ring. Absences less than 20 s apart are added up. After `relay remove`, nothing waits. |
| All its machines restart | The last ones get 50 s from when the first is back, or `--stall-s` less 10 if that is shorter, so that stored pages still fit. |
| It is drained | `relay drain` has the others fetch its layers while it serves, and returns once they have taken over. |
| It returns, or another joins | The ring grows back, with each machine in its old place, once the newcomer has been heard for 10 s and all have their layers. New requests wait meanwhile, and none fails. A short ring that is still fetching its layers gives that up after 3 s. |
| It keeps coming and going | It must be heard for 40 s the second time, then 160 s, then 10 minutes. Ten minutes of serving clear its record. |

Without `--sites`, a ring also changes its order if a hop has been [forwarded](../docs/deploy.md#the-network) for a minute, and another order saves 8% and 5 ms of its trip. It goes back only while idle, an hour later. A ring with a twin keeps its order.

Each new split pauses the streams while their prompts and answers are computed again, since pages belong to one range of layers. Stored pages are used again once the ring is as it was.
A shorter ring has a smaller KV cache, and perhaps a shorter context. A new request that only the whole ring would hold gets a 503. A stream that it cannot hold waits for `--stall-s`, and a machine that comes meanwhile is taken at once. A drain or a growth that makes it smaller waits until no open stream could outgrow it.

In a ring that has a stage with no partner, each joiner fetches its neighbours' layers after 30 s, if that leaves 2 GiB of its disk free. One whose disk is full fetches into memory when it needs them, and one that reaches no gateway fetches through another worker.
`relay status` says which machines a ring lacks, what a new split waits for, whose disk is full, and which spare is too small for any stage.

## Fetching, and requests that do not fit

**Through another worker.** A worker that no gateway answers asks a peer for each piece, over a link that takes any path. The peer reads its disk or asks its own gateway, and the checksum shows any change.
A tunnel for the HTTPS calls was the other way. It needed a second listener, and could not use a peer's disk or reach one behind NAT. The first piece waits 5 s for the gateway's silence.

**Giving up.** A load ends within 0.25 s once other layers are assigned, without waiting for the pieces under way. A short ring that is still loading grows back 3 s after its machine has returned, with no probation, since it has computed nothing yet.

**A request that only the whole ring would hold** gets a 503, unless one of the missing machines has been removed. With `context_length_exceeded`, an agent would have shortened its conversation for good.
