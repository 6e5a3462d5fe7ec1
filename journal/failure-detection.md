# Noticing that a stage is gone

*The witness and the doubtful suspicions described here have since given way to [one rule](blame.md).*

**The problem.** With a standby, no stream may stall for more than 2.5 s. Seating it and resuming take about a
second. etcd's shortest lease is 2 s, and a lease says nothing of a cut between two live stages. Yet a false alarm
without a standby costs 300 streams up to 12 s.

| option | verdict |
|---|---|
| Leases alone | Too slow, and blind to cuts. Kept as the backstop for a ring that died whole. |
| The head times its batches | It learns that the ring is broken, but not where. |
| A closed socket means death | Fast for a kill, but a blip closes sockets too, and a pause or a power loss does not. Not built. |
| **Each stage listens to the one before it, and gateways to the head** | Chosen. Beats share the link with the windows, so they test the direction that matters. |

- **Beats come from the sockets' thread**, ten a second, and the model runs on another. A long step or a model being
  loaded is then not silence. The price is that a worker whose computing hangs still beats: its streams move to another ring, or end at their deadline.
- **0.8 s of silence** is a suspicion, written to etcd for the planner. A drill's time went 0.89 s to detect, 0.08 s to
  plan, and 0.75 s to the first token. A 0.3 s cut and a reset of all a stage's connections each replace nothing.
- **Only time in which we could have heard counts.** A worker that wakes from a pause has heard nobody for ten seconds. Each
  tick adds at most 0.25 s, so it does not accuse its neighbour. Its accusation would name an old generation anyway.
- **A new neighbour gets 1.5 s more**, to learn of its seat and connect.
- **The accuser may be the deaf one.** If it accuses its predecessor's replacement too, it is replaced instead.
- **Plans travel on the links too**, ahead of any window of their generation. We first meant to buffer windows until
  the watch on etcd caught up. A plan is a fact once etcd has it, so anyone may pass it on, and there is nothing to buffer.

## False alarms

After a network-wide outage of about 1.5 s, suspicions that arrived late replaced a healthy stage in four of six trials. On
separate machines a live stage twice went unheard for 0.8 s. We never learned why, but two losses of one packet would do it: across
120 ms, TCP waits about 0.3 s and then 0.6 s. Both cost time and no token.

| option | verdict |
|---|---|
| Wait longer | Slows every real failover, and the 2.5 s has no such slack. `--suspect-after-s` changes it. |
| Let the suspect answer, or have the accuser write twice | Adds a round trip to every failover, and it would come after an election in etcd. Not built. |
| **Beats on a second connection** | Chosen. A stage dials the one before it too, and that link carries nothing else. If only the link with the windows is silent, the wait is 2.4 s. |
| **The next stage is a witness** | Chosen. A stage that hears neither neighbour marks its suspicion *doubtful*, and the planner lets that stand for a second first. When the witness is heard again, the count starts afresh. |

Our first version left gateways' suspicions as they were, and the head was still replaced after most outages. A gateway has no witness,
so its word is now doubtful too, unless the ring has one stage.

In the simulator (`tests/simulator/test_stories.py`), a connection that stalls for 1.5 s replaced a stage in 4 of 4 runs without the
second link, and outages of 0.9 to 8 s did in 12 of 12 without the second's wait. Now none does. One dead stage is noticed as soon as before.
**The price is a second more** when a stage loses both its neighbours at once, or is deaf, or when only gateways can tell that a head is gone.

The audit on real machines then found that outages of 1 and 5 s still replaced a live stage. Our story had let each connection back off for 0.6 s at most,
but TCP doubles its wait, so one may stay silent for as long again as the outage. A story that does so failed in 8 of 18 runs. Now a stage that
has been hearing nobody excuses its neighbour for that long, which left 2, both a gateway's word. So once two nodes have withdrawn doubtful suspicions, the planner
believes no doubtful one for 5 s, and none fails. A real death in the seconds after an outage is noticed that much later.
**That was not the whole cause.** On real machines, outages of 2, 3 and 8 s still replaced a stage in five of six cases, though every node had withdrawn its
suspicion by then. The withdrawal probably waits on a backed-off connection to etcd. This is open.

A stall of the whole path between two stages still looks like a death, and in a ring of two nobody is a witness.
