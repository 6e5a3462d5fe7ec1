# 50,000 streams on 28 gateways

**28 gateways of 3 cores carry about 46,000 streams at full speed, and refuse the rest. So the first token's target is missed, by far.** No token and no bill was wrong, and nothing collapsed as it did on 56 gateways.
What binds is the gateways' processor time, of which the rented machines' own tunnels and steal took nearly a quarter. Three ways in which lateness fed itself were found and mended.

## 25,000 streams on one host

`python -m tools scale --rings 168 --streams 25000 --tokens-at-once 4 --seconds 660 --ramp-s 60 --limited 24`, on 32 cores of a Xeon Ice Lake, before any change below. **It failed.** [With them it cut no stream](#the-second-run).

The rings formed in 80 s. For ten minutes the host was 97% busy: coordinators 8.9 cores, fronts 8.1, hollow workers 5.6, agents 2.4, clients 2.2, helpers 1.5 and accounts 1.5. So the gateways filled it, and not the hollow workers.
Then it collapsed, at about the time that some tests were started beside it, and stayed so until the clients gave up. Of 353,637 requests 15,045 were cut. None was wrong, and no bill.

1. One coordinator logged all its 24 rings as silent at once. Its clock left out pauses, but not a long pass of its loop, in which it reads nothing either.
2. Fronts moved its 1,800 streams to its fellow, together. That is ten seconds of work, which the fellow began in one pass.
3. So that one fell silent too, and lost its lease. Its streams went to other cells. Within 15 s all 14 had done the same.
4. Late links then moved to forwarders, and books were copied to new holders, which took 8 more cores.

That chain is inferred from logs and profiles, and has not been reproduced.

| change | |
|---|---|
| A coordinator's clock stops 0.25 s after its last heartbeat | So its own lateness is never a ring's silence. |
| It takes eight starts in each pass | Moved streams go first, and then tenants by turns. A wait of 0.5 s makes it *late*, so fronts send new requests elsewhere. |

They were not measured apart, and the runs below had both. Pacing the moves at the fronts was not built: it would lengthen every small cluster's failover. [It was built later](moving-streams.md), with a window that small clusters do not fill.

### The second run

The same command on `bc487dd0`, once, with nothing else on the host. The rings formed in 92 s, and the host was then 94 to 97% busy.

| requests | wrong | cut | wrong bills | lapsed leases | refused at least once | resumed after a silence |
|---|---|---|---|---|---|---|
| 405,894 | 0 | 0 | 0 of 9,870 | 0 | 15,306 | 97 |

At most 24,723 streams ran at once. The median made 11.7 tokens a second of 12, and the slowest 1% 9.1. The first token's median was 1.1 s and **its p99 10.1 s,** and the longest gap 27.8 s.
Coordinators took 8.3 cores, fronts 7.6, hollow workers 5.9, clients 2.9, agents 2.1, helpers 1.7 and accounts 1.7. So the host is full, and the fronts keep it serving by refusing one request in 27.
The first run also had tests beside it, so this does not prove that the two changes made the difference.

## The question for separate machines

32 cores are full at a quarter of the target's events, and one host has no distance.
So only separate machines could say whether 28 gateways in four cities carry 50,000 streams of six events a second, shed twice that, and outlast a lost city and a starved cell.
The smallest cluster that answers it has those 84 cores, 48 for the hollow workers and 36 for the clients.

They were virtual Zen 5 cores, with round trips of 40 to 120 ms. Clients were in three of the cities, and chose fronts at random. Each ring was within one city.
All traffic passed through a tunnel that ran on the same cores, and about two gateways at any time lost 30 to 50% of their time to steal. [Scale](scale-runs.md#figures) has the table.

## What was tried for capacity

Each row adds to the one before, and is one run with 50,000 streams offered. The count of answers that end is the measure, and 1,200 a second would be all of them.

| | answers a second | coordinator, fronts with helpers, agent, tunnel: cores |
|---|---|---|
| With the two changes above, and two front processes | 1,020 | 0.53, 0.83, 0.16, 0.49 |
| [Cheaper limits and writes](front-costs.md), one front process, and a ping a second | 1,060 | 0.60, 0.74, 0.17, 0.46 |
| The coordinator at nice -8, which was not kept | 1,140 for 30 s, with more refusals | 0.65, 0.69, 0.16, 0.47 |
| Gathered tokens from first stages, gossip with no thread, and a cheaper choice of ring | 1,100 | 0.63, 0.71, 0.15, 0.46 |

- **Gathering** took a first stage's packets to each coordinator from about 50 a second to 23. **Pings** fell from 4.3 a second to 2.3, and not to 1, since something was late for much of the time.
- **Choosing a ring** fell from 7% of a coordinator's samples to 4.6%.
- **Wrong guess:** that messages were what filled a coordinator. It used 0.55 cores at 10,000 streams, and 0.63 at 46,000. But its costs give way as its passes lengthen, so fewer messages freed little at full load.
- A coordinator was always runnable. It ran for 0.63 of the time, and waited for a core for the rest. So its passes took 0.1 to 0.3 s, and a first token needs about ten of them.
- Tokens are now 45% of a coordinator's samples, at about 26 µs an event, in a dozen small steps that each miss the cache. That is the next thing to cut.
- Limited tenants' first tokens took twice as long at 25,000 streams: a median of 1.5 s, against 0.84. The eight shards fell unevenly on etcd's members, whose agents took 0.25 to 0.5 cores, and whose fronts were among the first to refuse.

## A lost city, and resumes by tokens alone

The first cut of a city under 35,000 streams had gaps of up to 60 s, and 120 streams were cut. The gaps followed the streams' lengths.
The tool's clients resumed without the fingerprint, so each stream's tokens were first generated again, at 12 a second. That is as documented, and probably explains the 59 s of Relay 0.6 too.
`--fingerprints` resumes as `relay.client` does, and the later runs used it. That is an easier workload, so the first run's miss stands ([T2211](bugs/t2211-a-resume-by-tokens-alone-is-slow.md)).

## Twice the load

The first surge failed in the fronts. 12,500 connections were dropped unanswered, 21,000 fell silent, and 11,577 requests counted as cut, though only one of the usual load's had begun.

- A front opened 64 connections in each pass, and woke 16 streams. With a backlog of connections, streams so got 160 wakes a second between them. They seemed silent, and their clients resumed, which made more connections.
- The timer that measures lateness waits its turn among the streams, and it also told the *room*. The room took the wait for health, and ten seconds would let it grow sixfold. So the fronts that were furthest behind stopped refusing.

Now a pass wakes streams for about as long as the rest of it took, opens 16 connections, and the room has a timer of its own. These causes were read from the logs and the code.
Only the same machines could say whether that mends the surge and shortens a lost city's gaps, so both were run again. Those machines were Zen 4s, which carried about 43,000 streams.

| the surge | before | after |
|---|---|---|
| connections dropped unanswered, and fallen silent | 12,504 and 21,339 | 0 and 1,356 |
| longest gap, s | 54 | 5 |
| the usual load's requests that got no token in a minute | 6,605 | 6,496 |
| `cut`, which excuses those that were sent during the surge and only refused | 11,577 | 2,751, of which none had begun |
| leases that lapsed | 4 | 0 |

The three changes were not measured apart. Refusals fall on the largest tenants, and with no queue some of their requests lose every draw.

| the lost city | before | after |
|---|---|---|
| longest gap, s: with its front lost, and otherwise | 46, and under 24 | 31, and under 12 |
| cut | 0 | 2, which had not begun |

Those two waited 30 s for a lost front's headers, and were then refused. Of a gap, 6.5 s is the client's own wait for its front. The other 21 gateways are full at 35,000 streams, so resumes get little time.
At 25,000 streams the first token's p99 was 2.2 s. It had been 4.7 s on Zen 5s, before the gains of capacity.

## Starved workers

Workers that keep pausing lost their streams, and the cause was the search for harmful requests. Each pause of over 3 s counted as a failure, so every stream became a suspect, and went back by itself in turn.
Now a ring that falls silent with no request on it, and answers again, clears its suspects. In virtual time, with two rings whose workers run for a second between pauses:

| pauses, s | longest gap before, s | after |
|---|---|---|
| 2 | 49 | 13 |
| 3 | 113 | 20 |
| 3, another seed | an innocent request ended as `harmful` | 39 |

Other seeds give up to 86 s ([T2210](bugs/t2210-starved-workers-leave-long-gaps.md)). The last is the rings' own slowness. A ring that always has a request on it gives no such evidence, but one that is given up soon has none.

## Not done

Whether idle links cost a worker more than in 0.6 has not been measured. The five members of etcd still gossip with every gateway.
An idle gateway took 0.48 cores on these machines, where the aim is 0.2. The runs took about 180 core-hours.
