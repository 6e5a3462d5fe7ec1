# Every stage has a partner

**Every stage sends every committed page to the worker that would replace it, and that worker says what it holds.**
Sending is spread over a stream's life, while computing again is paid all at once, in a stall. A planned move names its
successor as the partner, and switches once that has the pages.
A lost stage now stalls 300 streams for 1.9 to 2.3 s, where it took 12 ([the figures](twins.md#the-drills-of-07)).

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

## The rules in 0.7

[The manual](../docs/operate.md#losing-a-worker) has what a user needs. These are the finer points.

A stage's *partner* is the worker that would take its streams over: its spare, its twin, or the successor of a planned move. It is sent every page of
the KV cache as that is committed, however full the ring is, and says which pages it holds. So a lost stage costs each stream only its last few tokens.

| a stage is lost, and has | the longest gap between a stream's tokens |
|---|---|
| A spare | About 2 s, and about 3 s in a flood |
| A twin | About 1 s |
| No partner, and restarts | It reads what its disk has, and computes the rest |
| No partner, or loses its whole city | Up to 5 s, plus 1.3 times the work on every row that it held. No stream ends `stalled` while that is done. |

A spare must be in its stage's `--site`, with memory for half of the ring's KV cache. Up to four stages with the same layers share one if they must, and the first to fail takes it.
A stage that has gone to another city has a partner only if a spare is left there.

**Watch** `relay:stage_recompute_seconds`, the work that losing each stage would cost now, and `relay:city_recompute_seconds`, the same if its city went too.
[The alerts](../deploy/alerts.yaml) fire above 3 s and 60 s. `relay status` says from whom each stage was taken and why, and with `--json` names its `partner`.

### Planned moves

A stage that works is moved in three steps: its successor loads the layers, is sent the pages, and takes over once it has said that it holds them. Streams run
meanwhile, and then see one gap of about 1.5 s.

`relay drain` takes `--state-dir` or `--url`, as [`relay keys`](../docs/tenants.md#api-keys) does, and is `POST /admin/drain` with `{"node": NAME}`. It waits for ten minutes at most. It refuses the last gateway, and a stage that neither a spare nor the rest of its ring could take. Under `--standby` it needs a spare. If the spare then goes elsewhere or proves too small, the stage serves on until another comes.
A smaller spare takes over only once no open stream could outgrow it, by its prompt and `max_tokens`. SIGTERM does not wait for that.
A stream that its tenant's limit has slowed counts too, and is computed ahead of its client if no other ring has room for it. A spare that has failed to load a stage is the last choice for it, and SIGTERM does not wait for that one.

| a stage is moved | when |
|---|---|
| On SIGTERM or `relay drain` | Once its successor is filled, or after 60 s. With no spare, SIGTERM moves its streams to another ring, or else lets them finish. |
| Home, to the city that its ring was planned with | Only once its successor is filled, busy or not. After a false alarm, a busy ring first waits until that city has been steady for 30 s. |
| To a larger spare, if its memory limits the context | When the ring is idle, or at once if a stream waits for a larger cache. |

Once a small machine has left a ring, its KV cache grows when the ring is next idle, or a stream needs it to. One of half a context or less that could double does so after 60 s, and streams pause while the stages load again.

Unless the stage's own worker is leaving, a successor must hold as long a context, and nine tenths of the KV cache. Texts that ended over five minutes before stay on the old disk.

A ring with a twin moves its streams there instead, each with a gap of a trip or two. Twins take turns, so it is safe to signal a worker of each: under `--standby`
the second serves on until the first is back, if that rejoins within 60 s. In a rolling restart, wait until `relay status` lists each machine again before signalling the next.

A worker stays for as long as a stream may need it, even if etcd is down or the gateways are stopping too. It goes 2 s after
the last gateway does, or, if its ring is broken or a gateway has fallen silent, after `--stall-s` at most. So every machine may be signalled at once, or in any order.

## What copying still costs `steady`

On eleven cores of a busy machine, in turn: 11.34 and 11.55 tokens a second with `--spares 0`, and 11.13 and 10.80 with spares. That is about 4%, where we wanted 2. In virtual time it is nothing.
Exporting, encoding and encrypting pages hold the first stage's interpreter lock for about 5% of the time that it is held. And each parcel leaves at the very moment that its step's batch does, through the same emulator.
They now [leave while the next step's kernels run](sharing-the-interpreter.md), and cost 1.6%.
