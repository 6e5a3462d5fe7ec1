# The link emulator

*Later changes: the emulator now also carries and drops [datagrams](lossy-links.md), and `relay bench --packets` has
replaced the script for real packets that is named here.*

**The problem.** Every speed figure is tokens for each trip round the ring, divided by the trip's time. We develop on
one machine, so something must supply the delays between cities. It must be accurate, must never flatter us, and must
sit between the nodes, which hold no delay code of their own. It also has to run without root, make silent cuts for the
fault runs, and keep up at full load.

**The choice.** A TCP proxy of our own emulates the cities, and a network of real packets cross-checks it. On a busy
machine it delivers about 1 ms late, and never early.

## Options

| option | outcome |
|---|---|
| `tc netem` | Needs root, and the development kernel lacks it. Not run. |
| toxiproxy | No server is packaged for pip or apt here. Not run. |
| A sleep in each node's sender | The nodes would be timing themselves, which our rules forbid, and it would leave etcd undelayed. Not built. |
| Network namespaces joined by `wirefilter` | Built, as `experiments/packet_cluster.py` (at commit 9fe4d89; `relay bench --packets` has since replaced it). Real TCP meets the delay, but it needs root and three Debian packages. Kept as the cross-check. |
| A TCP proxy of our own | Chosen: `testbed/emulator/`. |

It is an HTTP CONNECT proxy with one port for each node. The port says who is calling and the request says whom, so
nodes advertise their true addresses, TLS stays end to end, and all a node knows of it is an ordinary `--proxy` flag,
which the etcd client's HTTP library already understood.

- All connections from one city to another share that direction's bandwidth. Bytes cross in chunks of at most 2 ms, and
  a connection may reserve the link only 10 ms ahead. So a bulk sender cannot delay a heartbeat on another connection by
  seconds.
- A cut holds back bytes and socket closes, tells neither end, and blocks the sender once a window is full. When it
  heals, what was held crosses the link with its full delay. A cut that closed the sockets would have made failure
  detection look far easier than it is.

## Which event loop

`python experiments/emulator_accuracy.py`, on 32 cores that were **heavily oversubscribed** (load average 42 to 47).
Each figure is how late a message came, beyond the link's delay and its time on the wire, in ms, as least / median /
p99. A negative figure is early. Except in the first row, it includes two loopback hops and the receiver's own waking.

| | asyncio, waiting in `select()` | asyncio on epoll | uvloop |
|---|---|---|---|
| a timer alone | 0.16 / 0.27 / 1.6 | 0.19 / 0.75 / 3.1 | **-1.24** / 0.27 / 1.4 |
| one 20 ms link, 512 B messages | 0.49 / 0.91 / 4.8 | 0.39 / 1.48 / 5.9 | 0.36 / 1.17 / 4.6 |
| eight links at 102 Mbit/s (two rings at full load) | 0.18 / 0.99 / 5.3 | 0.28 / 1.59 / 5.4 | **-0.13** / 1.50 / 5.4 |
| processor used by that | 21% of a core | 21% | 21% |

Two earlier runs, at load 50, gave medians of 1.16 and 0.94 (`select()`), 1.52 and 1.38 (epoll), 1.05 and 0.98 (uvloop)
for the single link; and 0.62 and 0.73, 1.03 and 0.63, 0.74 and 1.02 for the eight.

uvloop is out because it delivered early in all three runs. We had expected it at least to be cheaper, and it is not.
epoll costs about half a millisecond a hop on a quiet link, which is 2 ms of every trip: a tenth of a trip on `lan`. So
the emulator waits in `select()`. We had hoped for a tenth of a millisecond; on this busy machine a hop is nearer one,
and the p99 is the same whichever loop runs. It has not been measured on an idle one.

Bandwidth, flat out: 32.0 Mbit/s on a 32 Mbit/s line, and 999.9 on 1,000 (21% of a core). A 64 KB frame at 32 Mbit/s
arrives a median 0.49 ms after its 36.4 ms. Under a real ring replaying `steady` or `repetitive`, the emulator used 7%
and 10% of a core, and 24 MB.

## Against packets

`harbourline`, 300 requests replayed at their times, one run each, on an early build with n-gram drafts only, and load
averages of 23 to 48. The figures compare the two networks and say nothing of Relay's speed.

| | emulator | packets |
|---|---|---|
| `steady`, speculation off: median tokens a second | 3.98 | 3.59 |
| its first token, p50 / p99 | 0.31 / 0.61 s | 0.46 / 1.11 s |
| `repetitive`, speculation on: median | 62.2 | 52.9 |
| its first token, p50 / p99 | 0.30 / 0.44 s | 0.39 / 0.92 s |

Idle, the packet network's pings were 41.1, 120.3 and 60.8 ms where the profile says 40, 120 and 60. Under load it was
10 to 15% slower than the emulator. We have not separated the two likely causes. Its every 1,500-byte packet passes
through two more processes, which a busy machine starves; and it has real congestion windows, which the emulator does
not. A [later comparison](speed-history.md#the-second-versions-other-figures), on a quieter machine, found 7%.

## What it left out

- Packet loss, slow start and congestion control. A burst after a lull is faster here than between cities.
- TCP's retransmission backoff: held bytes move the moment a cut heals, where TCP may wait seconds more.
- Acknowledgements: in a one-way cut the other direction keeps flowing, where TCP would stall once its window filled.
- Traffic between etcd's members, which goes direct. Cutting a member cuts it from the nodes only.
