# Every stage has a partner

**Every stage sends every committed page to the worker that would replace it, and that worker says what it holds.**
Sending is spread over a stream's life, while computing again is paid all at once, in a stall. A planned move names its
successor as the partner, and switches once that has the pages.
A lost stage now stalls 300 streams for 1.9 to 2.3 s, where it took 12 ([the figures](../docs/failover.md#measurements)).

## The problem

A page was sent only if that was cheaper than computing it, so a small model's spare stood cold. Even a warm spare was refilled at a cold one's
pace, since the gateway inferred from two plans who had the pages, and left spares out. SIGTERM cost as much as a crash.

## Being told

The partner answers each text's keys with a receipt. The stage reports how many of its open pages the partner and its own disk hold, and a resumed stream is charged for the rest.
The same count is the metric and the alert.

For a planned move we first meant to wait until nothing was owed. Under steady arrivals that may never come, so a partner is synced while nothing has been owed for over a second.
One that lacks a text three times cannot keep it, and is not waited for. We rejected a partner in another city without trying it: pages are several times a ring's own traffic.

Each plan also says why a worker was replaced. Gateways had guessed that from suspicions, and missed a false alarm whose suspicion was withdrawn before the plan came: three repairs where one is allowed.

## What copying costs

We guessed that the link was the cost, and moved pages within a city from datagrams to TCP. It was the spares' disks.
These are single runs of 24 prompts of 6,000 tokens, on six cores of a busy machine, with `python -m experiments.copying contexts`.

| | median first token, s | the four spares' processor time, s |
|---|---|---|
| No spares | 6.3 | |
| Spares, by datagrams | 10.7 | 20.6 |
| By TCP | 10.9, and 8.3 in another run | 21.3, 19.7 |
| By TCP, with `--kv-disk-gb 0` | 6.6, against 6.4 with no spares | 6.7 |

So a spare now gives its disk a twentieth of a core. TCP gained nothing that we could measure on loopback. We kept it for networks of 1,500-byte packets, where it is unmeasured.
On `steady`, the medians of three runs were 8.36 tokens a second without spares and 8.15 with, which is less than the runs differ. The stages used about 3% more processor time.

## What went wrong on the way

- A first stage holds pages back for six batches, to save a resumed stream a trip. That held whole prompts, so in a flood a stream that had just begun lost its prompt and waited behind new ones:
  3.8 and 5.2 s. With prompts sent at once it is 2.9 s.
- A ring of one stage forwards nothing, so it never reported on its partner, and each drain waited for its whole 60 s.
- A rolling restart keeps only two thirds of the throughput. Each switch ends every sequence on the ring, and the drill restarts a worker every 8 s, on the cluster's own cores.
  Virtual time has only the first cause. There, under 300 streams, one move costs 0.65 to 0.73 s of the ring's output, and eight moves in 27 s keep about 0.8 of it. So a move every 8 s should keep 0.91.
  Sending drafts at once after a move, with no slow start and no price for a takeover, made that 0.55 s in one run. We left both, since they protect thin links and late streams.
  Handing over open sequences, with no new generation, could reach about one trip, 0.2 s.

## Twins

The same eight workers give `steady` 12.1 tokens a second as twins, on ten cores, and 8.15 as a ring with spares, on eight. They also halve the gap. So `relay serve` makes a lone ring's spares its twin.
A twin that loses a worker is dissolved, so that a second loss finds spares.

Hedging 60 streams for a hiccup costs a busy twin more than the hiccup does. So a silence is waited out for as long as the hedges would take, up to 0.5 s. Alone, that made
[T3](bugs/t3-hedges-in-waves.md)'s slow case 1.87 s, from 1.63. Acting at once on a closed link made it 1.52, and lifting the limit on hedges then, 1.30. Its bound is 1.0.

## What copying still costs `steady`

On eleven cores of a busy machine, in turn: 11.34 and 11.55 tokens a second with `--spares 0`, and 11.13 and 10.80 with spares. That is about 4%, where we wanted 2. In virtual time it is nothing.
Exporting, encoding and encrypting pages hold the first stage's interpreter lock for about 5% of the time that it is held. And each parcel leaves at the very moment that its step's batch does, through the same emulator.
They now [leave while the next step's kernels run](sharing-the-interpreter.md), and cost 1.6%.
