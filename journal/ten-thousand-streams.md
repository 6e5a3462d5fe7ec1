# Ten thousand streams

**10,200 streams on 34 rings ran at 0.97 of one ring's median speed, and their slowest 1% at 0.93.** Through the loss of
a stage, a gateway, etcd's leader and a city, all 89 million tokens of three runs equalled the unsplit reference, and
every request ended complete. Two targets were missed: streams came back from the lost city a few seconds late, and
other rings' streams did notice the lost stage, slightly.

The runs were of `92ee5de`, on 156 virtual machines (AMD EPYC) in four sites, set up with `relay serve` and
`relay join`. From the joins to 34 serving rings took about 30 s. The sites had `harbourline`'s delays, 0.1% loss and
1,500-byte packets, through tunnels that use the machines' own cores. The toy paid its modelled cost. Machines of one
size differ in speed by up to a factor of two. Clients were in Sydney, and gateways in all four sites. There were no API
keys, and the API was plain HTTP.

## Speed

| | streams | median, tokens/s | slowest 1% | first token p50, p99 | all streams, tokens/s |
|---|---|---|---|---|---|
| one ring, three side by side | 300 | 8.50, 10.73, 11.83 | 5.68, 7.24, 9.01 | 0.49-0.61 s, 1.06-1.66 s | 2,700-3,900 |
| the same machines again | 300 | 11.86, 11.95, 12.05 | 8.40, 8.56, 9.20 | 0.49-0.50 s, 1.07-1.12 s | 3,900-4,000 |
| 34 rings, run 1 | 9,600 | 12.10 | 8.27 | 0.51, 1.23 s | 126,000 |
| 34 rings, run 2 | 9,600 | 12.13 | 8.60 | 0.51, 1.24 s | 126,000 |
| **34 rings, run 3** | **10,200** | **11.70** | **8.55** | 0.52, **1.32 s** | 130,000 |
| run 3, over the best of the six single rings | | 0.97 | 0.93 | 1.25 | |
| the target | | 0.9 | 0.9 | 1.5 | |

Each run was on a fresh cluster, and times the requests sent in 20 to 80 s of steady load. The single rings had four
gateways, and ran beside runs 1 and 2. We do not know why two of the first three were slow. In runs 1 and 2, two of the
34 clients crashed while making their requests, so **only run 3 was timed at the full size**; run 1 had them back for
its faults.

## Faults

Each machine was cut off without a word, in this order, under the full load. Times are from the last token before the
fault to the first after it.

| lost | streams stalled | the median was back after, s: runs 1, 2, 3 | the last |
|---|---|---|---|
| a stage (in run 2, a first stage) | 270 to 295 | 2.6, 2.9, 2.6 | 7.0, 9.4, 6.4 |
| a gateway | 579 to 626 | 8.3, 8.4, 7.3 | 12.2, 12.0, 12.1 |
| etcd's leader, with its gateway | 589 to 697 | 12.5, 9.3, 7.2 | 48.3, 12.1, 8.7 |
| a city: Perth, Sydney, Perth | all | 18.3, 16.8, 18.2 | **38.9, 31.1, 36.9** |

A lost gateway's clients first wait 6.5 s to be sure. In runs 1 and 2 they then all turned to the same gateway, which
came to hold 1,850 streams, and one stream was still stalled when the city went. **That is a weakness of Relay,** whose own
client also turns to the next gateway in its list. Run 3 avoided it by giving each client its own order, so its figures for
a lost gateway hold only behind a load balancer, or with lists shuffled like that. The command no longer shuffles them. Run
3's faults also came 15 s apart instead of 20.

**Other rings' streams notice a lost stage a little.** They [recompute its streams](pacing-recovery.md), and
their median over the next 10 s fell by 4 to 7%. Their longest gap was 1.4 s, against 1.0 to 1.2 s with no fault.

**The city's bound was missed.** It is 5 s plus 1.3 times what the 26 surviving rings need for the lost rows, at 40 µs a
row.

| | rows held by the stalled streams | needed | bound | with each shared prefix once | needed | bound | the last was back |
|---|---|---|---|---|---|---|---|
| run 1 | 14.4 M | 22.1 s | 33.8 s | 10.1 M | 15.5 s | 25.1 s | 38.9 s |
| run 2 | 13.6 M | 20.9 s | 32.2 s | 9.5 M | 14.7 s | 24.1 s | 31.1 s |
| run 3 | 14.5 M | 22.3 s | 34.0 s | 10.1 M | 15.6 s | 25.2 s | 36.9 s |

The rings were planned again within about 6 s. Three things took the rest:

- Streams that share a prefix are recomputed on different rings, or at the same moment, so they seldom share its rows.
- One to three of the 26 rings came back 7 to 15 s late. In the runs whose logs we read, a worker was slow to fetch its
  new layers. It asks gateways in turn, and waits 6 s for each that is dead.
- Streams that are back, and new requests, take rows too.

## What the machines used

In run 3, as the median machine and the busiest:

| role | machines | cores each | Relay's main process | the whole machine | memory | Mbit/s out |
|---|---|---|---|---|---|---|
| first stage | 34 | 6 | 2.0, 2.3 | 2.2, 2.4 | 1.8 GB | 64 |
| middle stage | 68 | 3 | 1.1, 1.4 | 1.3, 1.7 | 1.3 GB | 62 |
| last stage | 34 | 3 | 1.0, 1.2 | 1.2, 1.4 | 1.3 GB | 6 |
| spare | 4 | 3 or 6 | 0.2 | 0.5 | 0.5 GB | 2 |
| gateway, 640 streams | 16 | 4 | 0.6, 0.8 | 1.6, 2.4 | 1.3 GB | 15 |

A gateway's machine also runs its agent (0.16 of a core) and etcd (0.07, and 0.37 on the leader). **A core in use serves
43 streams**, and a core that we gave serves 17. One ring on machines of 4, 2, 2 and 2 cores was within 4% of one on 8,
4, 4 and 4 (one run each, with an earlier drafter), so smaller machines would have served.

## What we expected to break at 100,000

This was on paper, for 340 rings and 160 gateways. [Hollow workers](hollow-workers.md) has what did.

1. **Every gateway's link to every worker.** The 140 idle links take 0.2 of a gateway's one event loop, so 1,400 would
   take two cores before a token moved. It fails at about 20,000 streams, since a gateway already uses 0.6 to 0.8. Only
   a few gateways should watch all workers and plan; and then rings should be grouped into cells, with tenants routed to
   a cell.
2. **etcd with a voter on every gateway.** Sixteen took over a minute to join. Five should vote, and the rest forward to
   them. Gateways' gossip is also all to all.
3. **Every worker watches every plan,** and a transaction holds 96: see [the
   planner](planning.md#what-would-break-first).
4. **Spare capacity.** A lost city costs 30 s at any size, unless rings have [twins](../docs/operate.md#losing-a-worker) in other cities.

How it got this far is in the journal: [156 idle machines](many-machines.md), [the pacing of
recovery](pacing-recovery.md) and [routing agents](routing.md#agents-on-34-rings).

## The load

Each client machine keeps 300 streams in flight, and spreads them over all the gateways. No cluster sees a request
twice. Each asks for 400 to 600 tokens at a temperature of 0.9 to 1.

| share of requests | prompt |
|---|---|
| 60% | About 550 tokens of code |
| 30% | That, after 256 tokens that its tenant always sends |
| 10% | An agent's chat, with eight tools: 6,000 tokens, of which its tenant always sends the first 5,000 |

One tenant sends a quarter of everything. The rest come from 20 uneven tenants for each client, so a large run finds no
more in its caches than a small one. A client that hears nothing for 6.5 s [resumes](../docs/api.md#resuming) on another
gateway, and then avoids the silent one.

## Running it

```sh
COST="--layer-step-ms 2.5 --layer-row-us 20"
relay serve toy --sites sydney,melbourne,perth,brisbane --rings 34 --site sydney --no-worker \
    --host 0.0.0.0 --allow-unauthenticated
relay join TOKEN --site SITE --gateway --no-worker --host 0.0.0.0 --allow-unauthenticated   # 15 more gateways
relay join TOKEN --site SITE $COST                                                          # 35 workers in each site
python -m experiments.scale watch --state-dir DIR --out FOLDER                              # on each of those

python -m experiments.scale load URL... --client N --start T --seconds 285 --records FILE   # on each of 34 clients
python -m experiments.scale judge FILE --out FOLDER --lost URL                              # afterwards, on the same

python -m experiments.scale report FOLDER --start T --steady 45:90 --fault stage=175 --fault city=240
```

`T` is a moment about a minute ahead, in seconds since the epoch. The faults are yours to bring about, and the folders
yours to gather. `judge` compares every token with the unsplit reference, which takes 0.3 s of a core for each request.
