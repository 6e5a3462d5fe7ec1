# Why etcd, and why every call goes to all of its members

*Later changes: etcd is now [embedded](embedded-etcd.md), and workers reach it [through a proxy that checks each
call](guarding-etcd.md).*

**The problem.** Two rings must never both believe that a worker is theirs, and someone has to decide which spare
replaces a dead stage, while any one city may be gone. That is consensus, which we will not write ourselves. It must
stay off the token's path, and it must be quick: our target for a failover with a standby was 2.5 s, of which noticing
the death takes 0.8 s.

**The choice.** etcd holds the list of members, and each ring's *plan*: which worker runs which layers. Every call goes
to all three members of etcd at once, and the first answer wins, so that losing a member costs no timeout. A new plan
then takes 0.09 s.

## Options

| option | outcome |
|---|---|
| One coordinator process | Simplest, but it is in some city, and losing a city is a case we promise to survive. |
| Gossip, with no agreement | Finds the dead, but after a partition two sides would assign the same spare. |
| ZooKeeper, Consul | Would do. Not measured: etcd installs with `pip`, so `make run` needs nothing else. |
| **etcd** | Leases, watches and transactions are all that we use, and operators of Kubernetes already run it. |

We use its JSON gateway through httpx rather than gRPC: five calls and a watch, with no generated code, through the same
CONNECT proxy as every other link.

## What it is not used for

- **Detecting failures.** The shortest lease is 2 s, and a change of leader extends them all. [Heartbeats on the
  ring](failure-detection.md) find a dead stage, and its neighbour writes that suspicion into its own record in etcd.
  The 5 s lease only clears away dead nodes' records.
- **Requests.** In the simulator, 140 nodes made 112 calls a second (each to all three members) with no traffic, and 112
  with 3,300 streams and 18,000 tokens a second (`experiments/many_rings.py`). All are lease renewals. Workers also list
  the members about once a minute, to find new cities, which the simulator leaves out.

## Calling every member, instead of failing over

Where etcd has more than three members, a node now [calls three of them](many-machines.md#etcd).

The usual client picks one member and moves on after a timeout. The timeout has to exceed a cold connection across the
country, which alone would spend the failover's budget, and it would fall due just when a city is lost. So every call
goes to all three members, the first answer wins, and all three are watched. That triples a small load, and removes
ranking, probing and health checks from the client.

The price is that a write can arrive three times, or late from a member that was paused. So every write is a
compare-and-swap, and the caller looks at what the key holds afterwards, never at whether its own copy won.

This is the time from a worker in Brisbane writing a suspicion, through the planner in Sydney, to that worker seeing the
new plan (`experiments/etcd_failover.py`, two runs, 32 cores at a load of 50 to 80). Only an election costs much:

| etcd | first change | later ones |
|---|---|---|
| healthy | 0.09 s | 0.09 s |
| a follower paused | 0.09 and 0.19 s | 0.09 and 0.20 s |
| the leader paused just before | 1.48 and 1.49 s | 0.08 and 0.09 s |

That was with etcd's default election time, which we have since [halved](warm-links.md). Only clients' links were
delayed. With members really in three cities, each of the two writes also waits for a quorum: 40 ms or more each on
`harbourline`.

## Many nodes at once

`relay up --rings 33` failed, because etcd did not answer a joining worker within 15 s. We were swamping it in two ways.
Every slow call was repeated three times, each on three new TLS connections. And each new worker read every member's
record from all three members, five times a second at first, to find new cities: a load that grows with the square of
the cluster.

Now only suspicions and plans are repeated, a worker's second reading of the members comes after 2 to 4 s, and retries
back off at random. We changed these together, so cannot say which mattered more. In the one try since, 136 workers
formed 33 rings 24 s after they were started, and none had to try again or was replaced (32 cores under `nice`, at a
load of 26 to 53).

A node also waits 300 s for an etcd that has shown itself, by answering or by taking a connection and then being slow.
With no such sign it still gives up after 15 s, since the address is probably wrong.

## A mistake that the tests found

etcd's JSON leaves out fields that are zero, so at first every field of a reply had a default. An error's body then
parsed as an empty success. Losing the quorum in a test showed it; a refused grant would have read as lease 0, which
never lapses. Each reply now has a field that must be there.

## The election is not what keeps plans safe

Gateways elect one of themselves as the planner, but only to avoid wasted work. Writing a plan is a transaction that
succeeds only if no plan has changed since the planner looked, so two planners can do no harm. That lets a gateway take
over from a planner that has left a repair undone for a tenth of a second, without waiting for its lease to lapse. In
the simulator, losing the planner's own city had all 33 rings replanned in 2.1 s.
