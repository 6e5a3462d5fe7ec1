# Noticing that a stage is gone

*Partly superseded: the heartbeats stand, but the witness and the doubtful suspicions of the second half have given way
to [one rule for outages](blame.md).*

**The problem.** Our target was that, with a standby machine, no stream stalls for more than 2.5 s when a stage dies.
Assigning the standby and resuming the streams takes about a second of that. The obvious failure detector is an etcd
lease, but the shortest lease is 2 s, and a lease says nothing of a cut between two stages that are both alive. Yet the
detector must not be jumpy either: without a standby, a false alarm stalls 300 streams for up to 12 s.

**The choice.** Each stage listens for heartbeats from the stage before it, and gateways listen to the first stage.
After 0.8 s of silence the listener writes a *suspicion* to etcd, and the planner replaces the suspect. Leases are only
the backstop. In a drill, detection took 0.89 s, planning 0.08 s, and the first token 0.75 s more.

| option | outcome |
|---|---|
| Leases alone | Too slow, and blind to cuts. Kept for a ring whose stages all die at once. |
| The first stage times its batches | It learns that the ring is broken, but not where. |
| A closed socket means death | Fast for a killed process. But a brief network fault closes sockets too, and a pause or a power cut does not. Not built. |
| **Heartbeats along the ring** | Chosen. They share the link with the batches, so they test the direction that matters. |

## The details that matter

- **Heartbeats come from the network thread,** ten a second, and the model runs on another thread. So a long step, or
  loading the weights, is not mistaken for death. The price was that a worker whose computing hangs still sent
  heartbeats; [a watchdog](safety.md#an-unfit-worker-exits) now catches that.
- **0.8 s is long enough to ride out a blip.** Neither a cut of 0.3 s nor a reset of all a stage's connections replaces
  anything.
- **Only time in which the listener was awake counts.** A worker that wakes from a pause of ten seconds has heard nobody
  for that long. Each tick of its detector adds at most 0.25 s of silence, so it does not accuse its neighbour. (If it
  did, the accusation would name an outdated plan, and be ignored.)
- **A new neighbour gets 1.5 s more,** in which to learn of its assignment and connect.
- **The accuser may be the one at fault.** If it also accuses its predecessor's replacement, it is replaced instead.
- **Plans travel along the ring's links too,** ahead of any batch that was made under them. We had meant to buffer such
  batches until etcd's watch brought the plan. But a plan is a fact once etcd has it, so anyone may pass it on, and
  there is nothing to buffer.

## False alarms

After a network-wide outage of about 1.5 s, suspicions that reached etcd late replaced a healthy stage in four of six
trials. And on separate machines, a live stage twice went unheard for 0.8 s. We never learned why, but losing the same
packet twice would do it: with a round trip of 120 ms, TCP waits about 0.3 s and then 0.6 s. Both faults cost time, and
no wrong token.

| option | outcome |
|---|---|
| Wait longer | Slows every real failover, and the 2.5 s has no such slack. `--suspect-after-s` changes it. |
| Let the suspect answer, or have the accuser write twice | Adds a round trip to every failover, possibly after an election in etcd. Not built. |
| **Heartbeats on a second connection** | Chosen. A stage also dials the one before it, on a link that carries nothing else. If only the link with the batches is silent, it waits 2.4 s. |
| **Use the next stage as a witness** | Chosen. A stage that hears neither neighbour is probably cut off itself, so it marks its suspicion as *doubtful*, and the planner waits a second before acting on it. When the witness is heard again, the count of silence restarts. |

Our first version did not touch gateways' suspicions, and the first stage was still replaced after most outages. A
gateway has no witness, so we made its suspicions doubtful too, unless the ring has one stage.

In the simulator, a connection that stalls for 1.5 s had replaced a stage in 4 of 4 runs without the second connection.
Outages of 0.9 to 8 s had done so in 12 of 12 without the planner's wait. With both, none did, and a single dead stage
was noticed as soon as before. The price was a second more when a stage loses both its neighbours at once, or cannot
hear at all, or when only gateways can tell that the first stage is gone.

### It was not enough

An audit on real machines then found that outages of 1 and 5 s still replaced a live stage. Our simulated connections
had backed off for 0.6 s at most. Real TCP doubles its wait each time, so after an outage a connection may stay silent
for as long again. With that in the simulator, 8 of 18 runs failed. We added two more rules:

1. A stage that has been hearing nobody excuses its neighbour for as long again. That left 2 failures, both on a
   gateway's suspicion.
2. Once two nodes have withdrawn doubtful suspicions, the planner believes no doubtful one for 5 s. That left none,
   though a real death just after an outage was noticed that much later.

On real machines, outages of 2, 3 and 8 s then *still* replaced a stage in five of six cases, although every node had
withdrawn its suspicion by then. The withdrawal was probably waiting on a backed-off connection to etcd. Also, a stall
of the whole path between two stages still looked like a death, and a ring of two had no witness. Each patch had
reasoned from evidence that arrives late. [Whom to blame](blame.md) tells how the planner came to use fresh evidence
instead.
