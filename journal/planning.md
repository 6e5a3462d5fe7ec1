# Planning: whom to believe, and whom to seat

*The choice.* The planner remembers only what it has seen, never what it decided.

## The problem

A replacement costs every stream on the ring a stall, so the planner must act on the first word of a death and
on nothing else. Its evidence is poor. A dead worker keeps its lease for five seconds, a live one loses it when
etcd is in trouble, and "I cannot hear him" may be the speaker's fault.

## What it does, and what was turned down

These were settled by argument, and each has a story in `tests/cluster/test_planner.py`. Only the table was measured.

- **A seated worker's suspicion is enough.** Waiting for a second opinion would add a round of detection to every
  failover, and a cut between two live stages has only one witness. Only a [doubtful](failure-detection.md#false-alarms) one waits. Gateways must all agree: there are many, and
  any one may be badly connected.
- **A lapsed lease alone waits five seconds more.** Heartbeats find real deaths sooner, so a lapse without a
  suspicion more likely means that etcd has just regained its quorum. Counting how many lapse together cannot
  tell: the first always lapses alone.
- **Deaf accuser, or dead spare?** Either way, one worker accuses twice running. Replacing the accuser each time
  would throw away a healthy cache in every ring that lost a city. So a worker writes to etcd once when it is
  seated, and the accuser goes only if the replacement has shown that it is alive. If the replacement dies just
  after that, the planner errs, and one more round mends it.
- **When most of a city's stages fall silent, its spares are not trusted either**, leases or not.
- **Layers are split evenly unless speeds differ by 30%.** Guess heads are fitted to the first range, and a noisy
  measurement must not move it. Likewise the preferred order of cities stays unless another is a tenth shorter.
- **The planner remembers only what it has seen, never what it decided.** So a commit that fails leaves no trace,
  and every gateway can plan along, ready to take over.

## 33 rings

In the simulator on `harbourline` (`experiments/many_rings.py`), with 4 gateways. Seconds are virtual. From the
start of 136 workers, every ring admits after 1.2 s, loading weights aside. One decision takes 10 ms of one core to
form all 33 rings, and 0.6 ms when there is nothing to do (a busy machine).

A city loses power under 330 streams, all of which end exact. etcd keeps its leader; if not, add about 1.5 s.

| city | spares a city | rings after | replanned in | plans written | longest gap |
|---|---|---|---|---|---|
| Perth | 11 | 33 | 3.5 s | 34 | 3.8 s |
| Perth | 1, and standbys | 33 | 3.5 s | 34 | 3.9 s |
| Perth | 1 | 25 | 9.1 s | 93 | 8.9 s |
| Sydney, with the planner and every head | 11 | 33 | 2.1 s | 33 | 3.1 s |

The prompts are short, so these gaps leave out nearly all the re-prefilling. We expected Perth to be the quicker
loss. Its 34th plan says why not: the first suspicion looks like one dead machine, so that ring is given a dead spare
in Perth and needs a second round. With one spare a city, broken rings are merged, after a wait in case the silent
stages come back.

The 93 plans were a fault that we only understood on [separate machines](../docs/real-machines.md): a dead worker,
once unseated, was the last resort of the next broken ring. Banning every suspect of a dark city broke the case of one
ring whose paused stage comes back, so the ban needs several of the city's stages silent at once. At eight rings that
took replanning from 13.7 s and 21 plans to 8.8 s and 9. The table above is from before.

## What would break first

At 10,000 streams, nothing here: it is spare capacity that runs out when a city goes. At 100,000 (330 rings, not
run), every worker watching every plan would: a lost city sends 330 plans to 1,300 workers from three members,
and renewals reach 3,000 requests a second. Workers should then watch a key of their own. A transaction also holds only
96 rings' plans, so such a repair would take four.
