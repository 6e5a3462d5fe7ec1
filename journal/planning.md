# The planner: when to replace a stage, and with what

*Later changes: the planner now [checks suspicions against what its own gateway hears](blame.md), and [splits the layers
by a search](splitting.md).*

**The problem.** The *planner* decides which worker runs which layers of which ring, and writes that *plan* to etcd.
Replacing a stage stalls every stream on its ring, so the planner must act at the first word of a real death, and on
nothing else. Its evidence is poor. A dead worker keeps its etcd lease for five seconds. A live one loses its lease when
etcd itself is in trouble. And a stage that says "I cannot hear my neighbour", which we call a *suspicion*, may be the
broken one.

**The choice.** The planner is a function of what it has observed, and keeps no memory of what it decided. So a commit
to etcd that fails leaves no trace, and every gateway can run the planner alongside the elected one, ready to take over.
One neighbour's suspicion is enough to replace a stage, while a lapsed lease alone must wait.

## The rules, and what was turned down

We settled these by argument, and each has a test. Only the next section was measured.

- **One stage's suspicion is enough.** Waiting for a second opinion would add a round of detection to every failover,
  and a cut between two live stages has only one witness. Gateways, by contrast, must all agree that a first stage is
  gone: there are many of them, and any one may be badly connected.
- **A lapsed lease alone waits five seconds more.** [Heartbeats](failure-detection.md) find real deaths sooner, so a
  lapse with no suspicion more likely means that etcd has just regained its quorum. Counting how many leases lapse
  together would not tell the two apart, because the first always lapses alone.
- **If a stage accuses its new neighbour too, either it is deaf or the spare was dead.** Replacing the accuser each time
  would throw away a healthy KV cache in every ring that lost a city. So a worker writes to etcd once when it is
  assigned a stage, and the accuser is replaced only if its new neighbour has shown in that way that it is alive. If the
  neighbour dies just afterwards, the planner errs, and one more round mends it.
- **When most of a city's stages fall silent, its spares are not trusted either,** even while they still hold leases.
- **Noise must not change a plan.** Layers were split evenly unless workers' speeds differed by 30%, because a drafter
  is fitted to the first stage's layers. Likewise, the preferred order of cities stays unless another is a tenth
  shorter.

## 33 rings

10,000 streams need about 33 rings. We ran that many in the simulator, on
[`harbourline`](README.md#the-setup-behind-the-figures) with 4 gateways (`experiments/many_rings.py`), so the seconds
are virtual. From the start of 136 workers, every ring takes requests after 1.2 s, not counting the time to load
weights. The planner needs 10 ms of one core to form all 33 rings, and 0.6 ms when there is nothing to do (on a busy
machine).

Then a city loses power under 330 streams, all of which end exact. etcd keeps its leader; if it did not, add about 1.5
s.

| city lost | spares in each city | rings afterwards | replanned in | plans written | longest wait for a token |
|---|---|---|---|---|---|
| Perth | 11 | 33 | 3.5 s | 34 | 3.8 s |
| Perth | 1, and standbys | 33 | 3.5 s | 34 | 3.9 s |
| Perth | 1 | 25 | 9.1 s | 93 | 8.9 s |
| Sydney, with the planner and every first stage | 11 | 33 | 2.1 s | 33 | 3.1 s |

The prompts are short, so these waits leave out nearly all the time to prefill again.

We had expected losing Perth to be quicker than losing Sydney, and the 34th plan says why it is not. The first suspicion
looks like one dead machine, so that ring is given a spare in Perth, which is dead too, and needs a second round. With
only one spare in each city, broken rings are merged into fewer, after a wait in case the silent stages come back.

The 93 plans were a fault that we understood only on [separate machines](eight-rings.md#what-these-runs-found). A dead
worker that had been removed from one ring was the last resort of the next broken ring, and so was passed from ring to
ring. Banning every suspect in a silent city broke another case, that of a single ring whose paused stage comes back. So
the ban applies only when several of the city's stages are silent at once. At eight rings, that took replanning from
13.7 s and 21 plans to 8.8 s and 9. The table above is from before.

## An idle pass

Every gateway decides ten times a second, on its event loop. Once a KV cache was sized by its machines' memory, each pass worked out again what every spare could hold of every stage.
Sizes are now remembered. And while every ring answers, none is moving and nothing has changed, decisions are skipped for a fiftieth of the time since the last change, up to 5 s (`planner/rest.py`). A tenth brought a lost city's stages home 2 s late, and failed a test.
We did not make the planner purely event-driven: a dozen of its rules wait for a time, each would have to name its deadline, and one that was forgotten would wait for ever.

| ms of one core, the toy's footprint, one run each | forming: before, after | a tick with nothing to do: before, after |
|---|---|---|
| 24 rings, 8 spares | 144, 62 | 35, 0.5 |
| 24 rings, 96 spares | 559, 94 | 316, 0.5 |
| 170 rings, 36 spares | 9,620, 918 | 1,093, 1.8 |

Forming gains only from remembering. The ticks afterwards are skipped ones, which still look at every member for the failure detector.

## What would break first

At 10,000 streams nothing in the planner would; it is spare capacity that runs out when a city goes. At 100,000 (330
rings, which we did not run), the trouble would be that every worker watches every plan. A lost city would send 330
plans to 1,300 workers from three members of etcd, and lease renewals would reach 3,000 requests a second. Each worker
should then watch a key of its own. An etcd transaction also holds only 96 rings' plans, so such a repair would take
four.
