# Hollow workers: 700 machines on one

**The problem.** 50,000 streams need about 770 machines. A real idle one took 0.1 of a core and 570 MB, so one host could run 16, and the simulator charges nothing for a
processor, which is what runs out. Reading the code said that several things grew with the product of workers and gateways, but not which would fail first.

**The choice.** `python -m tools scale` runs the real agent and the real worker, 48 to a process, around an engine that computes nothing. It showed that **whatever reaches
etcd must grow with the gateways, and not with the machines,** or a crowd of joiners starts an overload that feeds itself. So five gateways vote, and a registrar makes one
watch, one read and one batch of renewals for all the nodes that call it. All cells share that etcd.

**That was not enough.** 168 rings now form in 73 to 161 s, and carry 12,800 streams, but [the overload can still be started](#six-runs-on-32-cores), and 340 rings do not form on one host. [H329](bugs/h329-overload-feeds-itself.md) has since traced and mended that overload, at a smaller size.

## How hollow

| option | |
|---|---|
| A stand-in that speaks only a first stage's part, with one lease for all | The fronts' benchmark had one with a lease each, and a prototype ran 1,364 in a process. With no agent, watch or survey, it would have missed most of this entry. Deleted. |
| Real stages whose layers do no arithmetic, as in the simulator's conversations | They keep schedulers and pages, which is that experiment's point, and would cost most of a core for each busy ring. It stays there. |
| **The real agent and worker, with a hollow engine** | It follows the product as that changes: pools and cells needed five lines. |

That first cost 0.04 of a core a machine, which is 28 cores for 700 before any stream. These figures are for one cell, on six cores of a busy host, one run each:

| | cores for each hollow machine |
|---|---|
| at first, with 20 workers and three gateways | 0.041 |
| the product's cuts below; and 100 workers, so that gateways use TCP; and a third of the heartbeats between stages | 0.0127 |
| two gateways; one link between stages, and none to spares; fewer looks at local files | 0.0095 |
| the process works in bursts, 20 ms apart | 0.0077 |

The profile was flat by then. A message costs about 200 µs when a process must wake for it, and far less in a crowd, so **an idle cost does not add to a busy one**: 1,830 streams took
the hollow processes only from 0.77 of a core to 0.81. The bursts flatter the gateways a little too, by 5% when idle.

A cell with 1,830 streams took 5.0 cores at six events a second, and 3.5 at three with the bursts. Seven cells at 5.0 do not fit in 32, so **tokens come four at a time by default.**

A hollow answer's first token is a digest of the prompt, and the rest follow from it and the seed. So the client needs no tokenizer, and still sees a prompt that changes in a move. It cannot
see one that was wrong from the start.

## What an idle machine asked of the gateways

| | before | now |
|---|---|---|
| news | 2 calls a second | One held for 3 s, and answered within 0.2 s of a change |
| showing its sealed roster | 2 a second, each to the next gateway. With more than ten, each took a new TLS connection. | Only if the news has another digest, names a silent gateway, or stops. The pause grows with the roster. |
| its lease | 2.4 a second: each renewal to three gateways | 0.8. The other two are asked only after 0.4 s. So are reads, and writes that can wait. |
| watches on etcd | 3 | None of its own. A registrar has one for each pool. |

On real processes, with five workers and three gateways:

| | before | now |
|---|---|---|
| a worker's agent: cores, MB resident, sockets | 0.013, 242, 4 | 0.007, 99, 2 or 3 |
| a gateway's agent: MB, sockets | 260, 98 | 194, 76 |
| a worker: cores, MB | 0.079, 332 | 0.082 to 0.090, 339 |

With 100 workers on two gateways, each agent has five descriptors for a worker, where it had ten. The memory was Numba, which came in by way of one constant and of a gateway's own imports.

**The worker is no cheaper.** Two thirds of its samples are in the datagram transport, sealing and acknowledging heartbeats. They are what finds a dead stage in 0.8 s, and they do not grow with the
cluster, so we left them. Sending a heartbeat with the acknowledgement of the peer's might halve that; we did not try it.

A fetch used to wait 5 s for each dead gateway, and 1 s more. It now greets them 0.25 s apart, and takes the first that answers. Hedging the pieces themselves would double the traffic on a slow link.

## Five voters

| option | |
|---|---|
| The first five to join | They may all be at one site. |
| A function of the roster, with majorities taken among the five | Twenty gateways that join at once can change all five, and then two majorities need not meet. |
| **The members choose who joins, and all gateways still count in the majorities that allow a new etcd** | The argument that there is [never a second etcd](embedded-etcd.md) does not change, and a dead member can be replaced unasked. |

The price is that a member must hear most gateways, so those five call every other each 1.5 s. The rest call the five as often, and two others a second. In 100 random histories of six to
nine gateways there was never a second etcd nor a sixth voter, and a majority always got one. The last word of a member that has just lost its seat looks like a fork's, so it is ignored for a few seconds.

## The overload that fed itself

We guessed that passing calls on one at a time would do: 560 renewals a second, at half a millisecond each. **With 700 machines starting, it did not.** Two of the agents that we sampled were at 0.82 and 0.87 of a core,
985 leases lapsed, and after three minutes only 505 workers were registered. The host was nearly full too. By the code, every remedy for a slow endpoint adds load: a slow renewal goes to two more gateways, a failed call
ends the watches, which read everything again, and a lapsed lease is granted and written anew.

Now one read of a range is under way at a time, and whoever asks meanwhile shares the next, which keeps it linearizable. Renewals go to the leader's registrar ten times a second, as one request. 50 in a request took
2.6 ms, and one alone 1.6. They must go to the leader, since a follower passes them on in turn, a round trip each. etcd may stop reading a long request once it begins to reply (as few as 19 of 200 were answered), so the rest are sent again.

Smaller runs on six cores collapsed three times, and taught us about the rig more than the product:

- Machines that start in one process delay each other's heartbeats. Then they suspect each other, and each repair costs more. So the rig forms with a longer `--suspect-after-s`, and paces the starts.
- Their survey measured the host's load, and took it for distance, and the planner kept moving stages. 36 rings had not formed after 120 s; with no distances they took 42.
- A crowd is admitted long before any worker is up, so all went to the first cell. [Cells](cells.md) are now founded at admission. That one was the product's.

## Six runs on 32 cores

All had 168 rings and 14 gateways. [The manual](scale-runs.md#figures) has the last two in full.

| | what had changed | what happened |
|---|---|---|
| 1 | Five voters, shared watches, held news | It did not form, as above. |
| 2 | Batched renewals, shared reads, cheaper hollow machines | Void: other tenants of the host took 42% of its time. |
| 3 | No renewal of a certificate just after admission | Formed in 161 s, with a fifth of the time stolen. Under 12,800 streams the agents took 0.79 of a core each, and the longest gap was 12 s. |
| 4 | Others' books of usage are passed on less often | Formed in 82 s. The agents still took 0.70, and the gap was 25 s. |
| 5 | Repeats of urgent writes are rationed. Hollow heartbeats are thinned by time, and gateways run at a lower priority. | The agents took 0.29, and the gap was 2.0 s. The next load collapsed. |
| 6 | Only the load: 6,400 streams | No stream was cut. A lost gateway started two minutes of lapsing leases. |

**We blamed the books too soon.** With 1,500 streams they were a third of an agent's samples, and each copy has a row for every open stream, so they were the obvious suspect. But run 4 was no better, and we never measured
that change alone. Its logs had 200 changes of suspicion a second. Each is an urgent write, sent to three gateways up to eight times, mostly on new connections. The rig made it worse: by sending every third heartbeat, it tripled
its own loop's lag. Run 5 changed both at once, so we cannot say which helped more.

**What is left is in the leases.** The collapse of run 5 had only 195 changes of suspicion in all, but 2,164 lapses. It began within seconds of the lost stage, on a host that had just fallen to 2% idle, so the stage may not be its cause.
In run 6 the lapses began in the minute that the founding gateway was lost. We did not profile either. These are the suspects, from reading the code:

- A batch that takes over a second falls back to one call for each lease, which is the load that batches were to remove.
- A call that times out loses its connection and ends the endpoint's watch, so each costs two TLS handshakes, and a registrar gives handshakes only 0.4 of its time.
- Each lapse is a grant, a write and a new view at the cell's gateways.

So **whether cells can share one etcd is settled only for calm weather:** its busiest member took 0.25 to 0.31 of a core, and the busiest agent 0.4 to 0.5. Sharing is also how one gateway's loss reached every cell. An etcd for each
cell would contain that, and was not built.

## The same code on faster cores

On a quiet Zen 5, the cluster formed in 52 s, twice, and 12,800 streams left about five cores idle. One cluster lost nothing and then a cell, and the other a stage, etcd and a gateway. None was cut, and nothing collapsed.
So the overload seems to need a full host. But the gateway was lost last, and that run ended within a minute, so it would not have shown leases that lapse later. Its other streams had a gap of 3.6 s, which we did not trace.
A third try did not form, since [two machines drew one name](bugs/h172-names-collide-at-scale.md).

## Status

A core knows only its own cells. We first had the front ask each cell's cores, which failed: the key that `relay status` uses on a gateway's machine is good only at that core. It would also have kept an idle front linked
to every cell. So the question goes through the agents.

## The question that only more machines can answer

**Does a real cell keep a lone ring's speed while the gateways carry 50,000 streams of ten events a second over real distances, and what does it lose while it recomputes its share of a lost cell or site?**
One host has no distance, so the leader's renewals, gossip and fronts' links to far cores cost no time. Hollow rings recompute nothing. And 50,000 such streams are 13 times the events that we ran.

A cheaper question comes first: **do leases still lapse after a lost gateway, when gateways and hollow machines have cores to spare?** 14 gateways of 2 cores and 32 cores for the rest would answer that.

The smallest cluster that we think would answer it, on paper:

| | machines | cores |
|---|---|---|
| one real cell of 24 rings, with 4, 2, 2 and 2 cores, and four spares | 100 | 250 |
| gateways, each with 780 streams and two front processes | 64 | 256 |
| six hollow cells, in 16 processes | 8, one at each site | 24 |
| clients | 4 | 16 |

That is about 550 cores. A real cell of four rings would show the first half of the question with 340, but cells are dealt equal shares of `--rings`, so it needs a change first.
