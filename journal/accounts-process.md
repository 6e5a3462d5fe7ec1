# Accounts have a process of their own

**A gateway's agent reads no row of usage.** A child, `relay accounts`, keeps the copies and the spare, and adds up totals.
It costs each gateway one more Python process.

## The problem

The agent's loop carries etcd's heartbeats. Threads that copied and added up usage shared its GIL. [Pacing them](usage-on-three-gateways.md) kept the loop alive, but put sleeps inside
the SQL layer, and `python -m tools scale churn` still passed only one run of three.

## The options

| | why not |
|---|---|
| A port of its own, so that pages never pass the agent | Every firewall would need another port. Passing bytes on costs only their encryption. |
| A pool of processes for the blocking calls | Each call would need a message of its own, and the agent would still decode pages and subtotals. |
| HTTP over a Unix socket | It needs a name on a disk that may be full, and a state folder's path may be too long for one. |
| **One socket for each call, passed over a pair that outlives the child** | Chosen. Hanging up cancels a call, a dead child fails it, and calls wait in the kernel while a child starts. |

The child calls other gateways itself. The agent tells it the roster and who answers, whenever that changes and before any call.

## Churn

**`python -m tools scale churn` passed three runs in a row.** These are all its runs at this strictness, on five cores of a Xeon Ice Lake whose 32 had a load of about 40.

| run | reads that failed, of 98 | lapses | wrong totals, of 14 | totals while held back, s | SQLite's log, MB |
|---|---|---|---|---|---|
| Before the changes below, with a profiler on the same cores | 0 in the first 13 looks | **2** | not kept | 49 to 88 | not kept |
| 1, before memory was given back | 0 | 0 | 0 | from 54 | 41 |
| 2 | 0 | 0 | 0 | 31 to 83 | 43 |
| 3 | 0 | 0 | 0 | 57 to 72 | 41 |

The agent and this process now share 0.3 of a processor, as they did when they were one. The first run so failed: two leases lapsed while the usage logs were still being written, before any total.

**The likeliest cause is a habit of etcd's.** A follower opens a new connection to the leader for each renewal. In the tunnel, that was a TLS handshake between two agents which are stopped most of the time, and a renewal that is 0.4 s late is sent to two more members.
Handshakes took 21% of a starved agent. Now a *carrier* takes one of etcd's connections after another, for 15 s (`agent/etcd/tunnel.py`).

Three smaller changes came with it, and were not tried apart:

- This process is niced, so that on a full host it gives way to the agent and the streams.
- It adds up one total at a time. Threads that step through SQLite hand each other the GIL at every row.
- Copying old rows to a stand-in rests in between. In a run of 25,000 streams, gateways that were only overloaded seemed lost, and the accounts went from 1.5 to 6.2 cores. The ten seconds before a stand-in is chosen stay.

Passed over: sending renewals to the leader's agent, which no gateway's word names; and many connections on one carrier, which needs flow control of its own.

## Memory

**Over 15 minutes of 150 streams and 8,668 requests, three agents and their accounts were flat.** Each grew by 1 to 3 MB in the first four minutes, and then stayed within 1 MB: agents at 180 to 187 MB, and accounts at 76 MB, but for two readings of 77.
The command was `python -m tools scale --rings 1 --gateways 3 --streams 150 --tokens-at-once 6 --output-tokens 180 --seconds 905 --ramp-s 5 --limited 24`, on two cores. No stream was wrong or cut, and every bill was right.
Other tests shared the host, and clients met 64 503s and a gap of 8.7 s, which were not traced.

**Wrong guess: a leak, or cycles awaiting a collection.** An agent grew by 0.4 MB a minute, while what it had allocated stayed between 42 and 45 MB, and a collection freed nothing.
Each TLS connection has a large buffer, and as those come and go they touch the whole heap. Both processes now give back free pages every 30 s.

## Pages of changed rows

A page still has every open row, but a holder [writes only those that differ](front-costs.md#a-second-round-from-the-profile-of-25000-streams). The spare has them all, every 2 s.
