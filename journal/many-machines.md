# 156 machines, before a single request

**The problem.** 10,000 streams need about 140 workers and 16 gateways. `relay serve` and `relay join` had met eight
machines, and three things in them grew with the product of those two numbers: every gateway has a link to every worker,
every node sent each call to every gateway's member of etcd, and every gateway told every other the whole roster twice a
second. Our first try at that size never finished joining.

**The choice.** Keep the full mesh, and make its edges cheap. In a large cluster a gateway's links are plain TCP, and a
first stage sends each gateway one packet a heartbeat. A node uses three members of etcd, in different sites. With
those, 155 machines joined and 34 rings served 32 s after the command. [Ten thousand streams](ten-thousand-streams.md) has the
run under load.

## How we knew

The simulator had shown nothing: it forms 33 rings in a second, but it charges nothing for a packet. 138 agents on one
busy host showed only that the host was too small. So we ran the cluster idle on virtual machines in four sites, with
seven workers to a machine. The two runs differ in the gateways' machines as well, so only the cost of a link compares
directly.

| an idle cluster of 140 workers | first try: 20 gateways of 1 core | afterwards: 16 gateways of 2 cores |
|---|---|---|
| rings serving | 19 of 34 after 67 s, and some joiners had given up | 34 of 34 after 32 s |
| a worker's process, in cores for each gateway | 0.0075 | 0.0046, with its ring's own heartbeats in both |
| a gateway's process, in cores | all that it could get; about 1 by the cost of a link | 0.19 |
| a gateway's machine, Mbit/s out | 12 | 4 |

The first try already had the three members of etcd, and the packet a heartbeat. What sank it was the links: 85% of the
gateway's samples were in the datagram transport.

## Links that carry almost nothing

A link between a gateway and a worker carried ten heartbeats a second each way, four pings and their echoes. Our
[datagram protocol](lossy-links.md) seals, numbers and acknowledges each in Python, and each acknowledgement is a system
call and a wake-up of its own. It was built for 70-packet batches, which share those costs.

| option | |
|---|---|
| Give each gateway a few rings of its own | The mesh goes, but an agent's 5,000-token prefix would be cached on one ring and asked for through gateways that cannot reach it. On paper those misses take a third of a ring's rows. |
| Let only three gateways watch all workers, and plan | Those three still need a core each for it, so they could serve no clients. It is the right step at 100,000 streams. |
| Heartbeats as unacknowledged datagrams | Halves the packets, and changes the transport under every cluster. |
| **TCP for these links, above 24 members** | The kernel does the acknowledging. The rings' own links stay datagrams. |

TCP has a price: a lost packet makes an answer late by a round trip. [The check for limping stages](blame.md) took two
late echoes in eight as a symptom, and with 2,200 links at 0.1% loss that is always true somewhere. On four rings it
raised five false alarms in 110 s, and each moved streams, at the cost of a prefill. Over TCP it now takes most of the
echoes, and with no twin nothing moves until a stage is proven slow. **At several percent loss we expect a large cluster
to raise false alarms again;** we did not run that.

A first stage used to send each gateway its tokens at every step, 65 times a second. With more than eight gateways they
now wait for the next heartbeat, at most 0.1 s, and leave in one packet with the ring's status. First tokens do not
wait, nor do those of a ring with a twin. A gateway's pings stand for its heartbeats.

## etcd

Sending every call to every member hides a dead one at no cost in time, which is [why it was done](why-etcd.md). Three
members do that as well as sixteen, if one fault cannot take all three. So each machine is told the gateways in an order
of its own: its own site's first, and then a site at a time. It uses the first three, and replaces one that has failed
for 3 s. It does not leave one for a shorter failure, since during an election all of them refuse.

Every gateway is still a voter. Sixteen work: with the leader cut off, and then four more, 34 rings were planned again
in about 6 s. But they take 70 s to join, one at a time, and the leader sent 1.7 GB meanwhile. Our guess is that it sent
its log again at every reply to a heartbeat, of which each member's check for a quorum caused four more a second; those
checks now slow down as members are added. Beyond twenty or so, most gateways should not vote.

Admitting a machine takes two rounds of gossip among all gateways, so that [no revocation is missed](embedded-etcd.md).
Machines that join at once now share those rounds. Gossip carries a digest of the roster, and the roster only if that
differs.

## Bugs that only numbers find

- **One agent in about 300 died as it started, without a word.** The kernel's log had a fault in OpenSSL. The task that
  reloads a renewed certificate also ran once at start-up, on a TLS context with which another thread was shaking hands.
  Calls from threads now make a new context for each certificate.
- **etcd logged a warning for every call,** some gigabytes a day on each gateway.
- **A gateway's machine always ran a worker,** which the planner might make a first stage. `--no-worker` leaves it out.
- **A token names only the gateways of its day.** `relay token --via HOST:PORT` adds an address that will outlive them,
  such as a name in DNS. The token pins the cluster's authority, so the address need not be trusted.
