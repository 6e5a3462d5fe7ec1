# The runs behind the figures for scale

[Performance](../docs/performance.md#scale) has the summary. This entry has the method, every run, and the commands for several machines.

**28 gateways of 3 cores, in four cities, carry about 46,000 streams from 168 rings of hollow workers.** Offered 50,000, they keep those at full speed and refuse the rest, so first tokens are slow.
Allow a gateway of that size 900 streams. Nothing larger than 34 rings has had real workers.

## Hollow workers

```sh
python -m tools scale --rings 168 --streams 12800 --seconds 24 --tokens-at-once 4 --ramp-s 20 --json    # on 32 cores; 24 rings fit in six
python -m tools scale --rings 4 --idle-s 10 --lose stage --lose gateway    # or `cell`, `etcd`, `time`, `nothing`
python -m tools scale --rings 6 --streams 1000 --seconds 200 --surge-s 60 --limited 24
```

This forms a cluster on one machine, and keeps chats in flight from 10,000 tenants, each with a key. One tenant sends a quarter of them. Prompts and answers have about
500 tokens. Every token is checked, and a broken stream is resumed on another front. It exits 1 if any stream is `wrong` or `cut`, or if a tenant's usage is not what its clients got.
`--lose time` starves a cell's gateways for a third of the run. `--surge-s` doubles the streams for a while, and a request that is then only refused is not `cut`. `--limited` gives large tenants limits that they do not reach.

| real | hollow, or left out |
|---|---|
| Fronts, coordinators, gateways' agents and etcd, each a process | **No model runs.** A ring gives each stream a first token after 0.2 s, and then 12 a second, however many streams it has. The tokens are a function of the request. |
| Each worker's agent, certificate and record | Up to 48 machines share a process, and look at their own files less often. |
| All that a worker sends to a gateway when idle | **Tokens come two at a time** (`--tokens-at-once`), where a real ring sends about 1.2. So fronts have 0.6 of a real ring's events. |
| Failure detection, and the planner's repairs | No KV cache, so no prefill, and a moved stream costs nothing to recompute. Stages exchange a third of their heartbeats, and none with spares. |
| TLS between nodes | No distance or loss, and plain HTTP to clients. A lost machine's sockets close at once. |

So it measures the gateways and etcd, and says nothing of a ring's speed. While the cluster forms, `--suspect-after-s` is 5; it is the default before anything is measured.

## Figures

One run each, [on several machines](#on-several-machines): 28 gateways of 3 virtual Zen 5 cores with `--front-processes 1`, 700 hollow workers in seven cells, and round trips of 40 to 120 ms.
The 25,000, the surge and the lost city ran on Zen 4s, with a later fix to the fronts. 24 large tenants had limits. The machines' network tunnels and steal took 0.7 of each gateway's cores. **No token was wrong, and no bill.** Bills are checked for each tenant that had no reply broken off.

| | result | target |
|---|---|---|
| Forming | All 168 rings in 43 to 50 s | 3 minutes |
| 50,000 streams for 15 minutes, over a midnight | 1,055,835 requests, at 11.9 tokens a second. No lease lapsed, and accounts took 42 to 124 MB. **A fifth were refused at least once, and 21 for a whole minute.** None that had begun was cut. | None cut; 2 GB |
| Their first tokens | Median 1.3 s, **p99 24 s** | 1.5 s |
| 25,000 streams for 70 s | None cut, and 0.2% refused. First tokens: median 0.8 s, p99 2.2 s. | |
| Twice 50,000 for a minute | No stream that had begun was cut. They kept 11.7 tokens a second, with no gap over 5 s. **But 6,496 requests of the usual load got no token in a minute,** 428 of them after a wait with no reply. Refusals were near their earlier rate 40 s later. | None cut; as before within a minute |
| A city is cut off under 35,000 | None that had begun was cut, and **two got no token in a minute. The longest gap was 31 s** for clients whose own front was lost, and under 12 s for the rest. | None cut; 15 s |
| A cell's gateways are starved for 45 s, under 35,000 | None cut. Streams at other fronts kept 0.98 of their speed, that cell's included. | 0.95 |

Clients resumed with the fingerprint (`--fingerprints`). By tokens alone, the lost city's gaps reached 60 s, and 120 streams were cut.

**25,000 streams on one host of 32 cores** collapsed in a first run, and [cut no stream in a second](fifty-thousand-streams.md#25000-streams-on-one-host).

**Gateways that were starved of processor time recover by themselves.** `python -m tools scale squeeze` starves six of them for 20 s, beside 48 hollow workers.
It exits 1 unless every worker is registered and every ring serves within a minute. On three cores, three runs took 16 to 31 s.

**Busy gateways add up usage and lose no worker.** `python -m tools scale churn` holds seven agents, each with its accounts process, to 0.3 of a processor, gives them 143,000 requests that no other has, and asks all for usage at once.
It exits 1 if a read of etcd fails, a lease lapses, a total is not exact, a usage log does not end on three gateways, or SQLite's log passes 64 MB. It takes three to six minutes and five cores.
It [passed three runs in a row](accounts-process.md#churn) on a busy Xeon Ice Lake, where a total then took 31 to 83 s.

## What a core serves

With **real** rings of the toy, 10,200 streams on 34 rings and 156 machines ran at 0.97 of one ring's median speed. That was one flat cluster, before placement and the
gateway were rewritten: [the journal](ten-thousand-streams.md) has the run. **A core in use served 43 streams,** and the rings took nearly nine tenths of those cores.

| role | cores in use | memory | from |
|---|---|---|---|
| a first stage, with 300 streams | 2.2 | 1.8 GB | that run |
| each later stage | 1.2 to 1.3 | 1.3 GB | that run |
| a gateway's coordinator, front and agent, with 915 streams of six events a second | 0.65, 0.63 and 0.26 | 0.8 GB, and its helpers' | `--rings 24 --gateways 2 --streams 1830 --tokens-at-once 2` |
| an idle worker, with three gateways | 0.09 | 340 MB | real processes |
| its agent | 0.007 | 100 MB | real processes |

That gateway is of Relay 0.5. These are today's costs beyond idling, on five cores of a busy Xeon Ice Lake (`python -m experiments.fronts.costs`).
They are of one run, and runs of the same code have differed by a factor of two: [the journal](front-costs.md) has the others.

| front, coordinator, helpers and accounts together | |
|---|---|
| a token's event | 67 µs |
| an open stream, each second, with its share of 24 rings' packets | 153 µs |
| a request | 14.4 ms |
| 900 streams of six events a second, with idling | 0.86 cores |

## 200,000 streams

This is on paper, from a gateway's mean cores in the run of 15 minutes:

| | coordinator | front | its helpers | agent and etcd | accounts | all |
|---|---|---|---|---|---|---|
| idle | 0.25 | 0.07 | 0 | 0.15 | 0.01 | 0.48 |
| 1,640 streams, with 39 requests a second | 0.63 | 0.58 | 0.13 | 0.17 | 0.10 | 1.61 |

So 200,000 streams would fill 122 such gateways, and **should have about 220,** which leaves room for first tokens and for a lost city. They need 28 cells, with 2,800 workers. In the order in which they would break:

1. **The rate limiters.** Each coordinator calls eight shards, on five agents, for each request of a limited tenant. With 320 of those a second, the busiest agent took 0.5 cores. Twice that would fill it, and it also carries etcd's heartbeats.
2. **Every busy front links to every cell.** It would have 112 links, each with eight heartbeats a second, and most messages would carry a single token. Fronts would need to keep to some of the cells.
3. **Gossip.** The five gateways that run etcd would each make 150 calls a second, and take as many, where they now make 18. Each change sends the whole roster to every gateway.
4. **Spare capacity.** Hollow rings take a lost cell's streams for nothing. Real ones must recompute them, and a lost city cost over 30 s at 34 rings.

One etcd would take 180 renewals a second, and `relay usage` would call 220 gateways. At 28, a total of a million requests took 4 s.

## On several machines

The parts run separately, against one cluster, which may have real workers too. Start the real ones first: a joiner goes to the smallest cell, so let them fill theirs.

```sh
relay serve toy --stages 4 --rings 168 --no-worker --host 0.0.0.0 --api-keys KEYS --suspect-after-s 5
relay join GATEWAY_TOKEN --gateway --no-worker --site SITE --host 0.0.0.0 --api-keys KEYS
python -m tools scale limits --api-keys KEYS                                                                      # on a gateway's machine
python -m tools scale machines TOKEN --count 48 --sites A,B --advertise HOST --node-port PORT --state-dir DIR    # one for each core
relay config set suspect-after-s=0.8                                                                              # once they have formed
python -m tools scale clients URL... --streams 4000 --seconds 120 --api-keys KEYS --start T --out FILE           # one for each core
python -m tools scale starve PID --start T2 --seconds 60                                                          # on each gateway of a cell
relay usage --json --strict > USAGE
python -m tools scale report FILE... --usage USAGE --lost-at T2 --lost-url URL
```

`T` is a moment a little ahead, in seconds since the epoch. `clients` takes `--surge-s` too, and prints how it goes every ten seconds. If the cluster has served other requests, give `report` their usage as `--usage-before`. **Hollow workers claim the real toy's fingerprint, so never join them to a cluster that has users.**
A real cell takes its share of the same clients' streams. `report --real-rings` then checks those against the unsplit reference, even if they moved between the two kinds,
and gives their speed apart. Keep each cell all real or all hollow: a ring of both does not work. Only one-stage rings, on one host, have been run this way.
