# Eight rings on 44 machines

*These runs predate [datagram links](lossy-links.md), [twin rings](twins.md), [`relay join`](joining.md) and [the
present drafter](cheaper-drafter.md). [Ten thousand streams](ten-thousand-streams.md) has the current figures.*

**The problem.** Until then every figure had come from one machine, with emulated links. One ring holds about 300
streams, and the aim is thousands. We did not know whether speed would hold as rings were added, or what real machines
would do that the emulator does not.

**The choice.** Scale by adding whole rings, each an independent copy of the model, with gateways routing between them.
Eight rings and 2,400 streams ran at **0.99** of one ring's median speed. The runs also found a fault that only real TCP
could show, and one in the planner. **Every output of every run was compared with the unsplit model's, and none
differed. No stream ended silently.**

## The setup

There were 44 virtual machines (AMD EPYC, 199 cores) in four sites, set up by hand with mutual TLS, an API key for each
tenant, and etcd in three sites.

- First stages had 8 cores, other workers 4, gateways 2, and etcd's members 1. The clients had one machine of 8 in
  Sydney. Machines of one size differed in speed by up to a factor of two.
- The sites were not really apart. The network between them delayed each packet to
  [`harbourline`](README.md#the-setup-behind-the-figures)'s round trips, with no added loss and no limit on bandwidth.
  It used tunnels that run on the machines' own cores, with 60,000-byte packets.
- The workload is `steady`, of which one tenant sends 23%. Beyond 300 streams we added copies with other seeds and a
  first line of their own, so the prefix cache served no row in the table of speeds.
- The code is `f01c87f`, plus the change to the links' cost estimate that is described [below](#what-these-runs-found),
  unless another commit is named. Each row is one run on a fresh cluster. Small clusters ran side by side, each with
  workers of its own.

## Speed

| rings | speculation | streams (peak) | median, tokens/s | slowest 1% | total | first token p50, p99 | longest gap between tokens |
|---|---|---|---|---|---|---|---|
| 1 | off | 300 (300) | 5.25 | 5.11 | 1,154 | 0.28, 0.78 s | 0.55 s |
| 1 | off | 300 (300) | 5.27 | 5.12 | 1,157 | 0.28, 0.70 s | 0.50 s |
| 1 | on | 300 (287) | 13.84 | 10.86 | 2,546 | 0.34, 0.84 s | 0.84 s |
| 1 | on | 300 (287) | 13.88 | 10.86 | 2,545 | 0.33, 0.63 s | 0.39 s |
| 1 | on | 300 (287) | 13.70 | 10.81 | 2,527 | 0.33, 0.63 s | 0.41 s |
| 2 | on | 600 (574) | 13.72 | 10.79 | 5,050 | 0.40, 0.79 s | 0.49 s |
| 4 | on | 1,200 (1,160) | 13.83 | 10.69 | 9,970 | 0.41, 0.83 s | 0.45 s |
| 8 | on | 2,400 (2,311) | 13.70 | 9.38 | 18,009 | 0.41, 0.89 s | 0.59 s |

Speculation gave 2.6 times the median. At eight rings the median was 0.99 of one ring's, against a target of 0.9, and
the slowest 1% fell to 0.86. Near the peak the eight rings held 263 to 313 streams each.

One ring had one gateway, two and four rings had two, and eight had four. Where there were several, half were in
Melbourne, which adds to the first token's time. A tenth of the outputs end in a loop; without them the medians are 13.5
to 13.6 on one ring and 13.3 on eight. The first four rows were run before we raised `tcp_rmem`.

Only the first stage, which schedules and drafts, needed more than about one core:

| role | cores used at eight rings: median, most | on one ring, with speculation off |
|---|---|---|
| first stage | 2.48, 2.61 | 0.43 |
| middle stages | 0.82, 1.01 | 0.29 |
| last stage | 0.87, 0.98 | 0.41 |
| gateway | 0.30, 0.39 | 0.09 |
| member of etcd | 0.05, 0.05 | 0.02 |
| spare | 0.01, 0.01 | 0.01 |

## One ring loses a stage

There was a spare in each city, and 273 to 284 of the 300 streams were under way. Each pair below is when **the first
and the last** stream resumed, in seconds from the order for the fault, which took up to 0.4 s to carry out. The targets
were 3 and 22 s. Clients did not retry.

| fault | CUBIC, with a larger `tcp_rmem` | without `tcp_rmem` | as the machines came (BBR), at `1fa90cd` and the change | `--standby` |
|---|---|---|---|---|
| The first stage loses power | 1.4, 11.1 | 1.6, 11.4 | 1.7, 13.3 | 1.3, 1.5 |
| Perth's stage loses power | 1.9, 11.4 | **3.01**, 13.8 | **3.1**, 21.8 | 1.3, 1.8 |
| Melbourne's is cut off for 10 s | **3.00**, 14.3 | **3.5**, 15.5 | 2.8, 15.2 | 1.7, 2.4 |
| The last stage is cut off for 10 s | 2.5, 12.3 | 2.8, 12.8 | **3.1**, 13.8 | 1.6, 2.2 |

**The first stream reached or missed its 3 s in five of the twelve runs without a standby.** Where we looked, the new
plan was in place after 1.2 to 1.3 s. The rest seemed to be new TCP connections across 100 ms, which must open their
windows before the first prompt is through; a larger receive buffer helped in all four cases. In the run of 21.8 s, the
first stage's machine took 88 µs a row instead of 40. One earlier run (`2ff7146`, BBR, Perth's stage loses power) gave
2.97 and 12.9 s.

With `--standby` the longest gap was 1.8 to 2.3 s, against a target of 2.5. Each stage sent its standby 100 to 140
Mbit/s.

That led to [opening links in advance](warm-links.md). Afterwards, at `9ecfcea`, on 26 such machines with 300 streams
kept in flight, each stage in turn was cut off, lost power and was paused. **The first stream was back in 1.4 to 2.2 s,
and the last in 12.3 to 18.3 s.** With `--standby` the longest gap was 1.9 to 2.3 s. `docs/promises.md` at `9fe4d89` has
each run, and the faults that missed their times.

## Eight rings lose a machine, and then a city

2,400 streams were kept in flight for 108 s. At 30 s a stage in Perth lost power. At 60 s Sydney was cut off and lost
power, taking **all eight first stages**, a spare, two of the four gateways and a member of etcd. Three spares were
left, and the survivors were merged into six rings, which served about 24,000 tokens a second where eight had served
31,000. Later laps of this load repeat prompts, so the prefix cache helps those totals.

| seconds until streams resumed: first, median, last | `2ff7146`, BBR, without the change | `f01c87f` | with the planner of `1e24742` |
|---|---|---|---|
| One machine lost: the 257 to 311 streams that stalled | 1.5, 2.3, 5.8 | 1.4, 2.2, 4.6 | 1.4, 2.1, 6.0 |
| The city lost: about 1,180 streams whose gateway lived | 2.6, 14.1, 27.1 | 4.8, 10.6, 23.9 | 3.5, 11.0, 24.0 |
| The city lost: about 1,170 whose gateway died | 20.4, 25.8, 32.3 | 20.3, 24.7, 30.4 | 20.2, 24.8, 30.5 |
| When the last new plan was written, and how many were | 13.7 s, 21 | 12.5 s, 11 | 8.8 s, 9 |
| Requests and tokens checked | 5,173; 2.5 M | 5,962; 2.9 M | 5,740; 2.8 M |

A gateway that loses power breaks no connection. Our clients waited 20 s before they gave up on one and resumed
elsewhere, and that is most of their stall. One client in twenty hangs up on purpose; what it got is checked too.

When Sydney was started again, the two missing rings formed in about 15 s, mostly of Sydney's workers. The six mended
rings kept their first stages in other cities, since nothing then moved a working ring back. For 140 s Sydney's gateways
could not reach one of those first stages, over a link that the network itself reported as dead. The other gateways
could, so it was not replaced.

## Growing, and mending etcd, under load

With 1,200 streams on four rings, we started 16 more workers. Eight rings were serving 5 s later, and the load was
nearly even after 30 s. Then a member of etcd lost power and its disk, and rejoined as a new member in 4 s. Over 3,827
requests, the longest gap in any stream was 0.56 s.

## What these runs found

- **TCP's slow start could hold a ring at a fifth of its speed.** The first large batches on a new connection wait a
  round trip, so the link's cost was measured at up to 215 µs a row. The first stage then sent only small batches, which
  never corrected that estimate. The link emulator has no slow start, so one machine had never shown it. At eight rings
  the first token's p99 was 9.1 s (`2ff7146`, BBR; the clients' machine was also busy). We first blamed BBR's pacing,
  but CUBIC still gave 4.8 s. The change caps a link's estimate at twice what rows have lately taken, and gave 1.4 s
  under BBR. With the older drafters of the time, those three runs' medians were 11.4, 12.4 and 12.0 tokens a second.
- **The planner passed a lost city's dead workers from ring to ring,** and each try put off the merging of broken rings.
  `54b7e78` stopped most of that, and `1e24742` [the rest](planning.md#33-rings). A spare that had died with its city
  was still tried once.
- **Behind API keys, `relay bench` counted as one tenant.** It now takes `--api-keys`.
- **Not explained:** in that last BBR run, a first stage heard nothing from its live last stage for 0.8 s, and the last
  stage was replaced. Output stayed exact, with a gap of 4.0 s. We saw it in no other run.
