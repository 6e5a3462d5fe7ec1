# Whom to blame, and when

**The problem.** The [planner](planning.md) kept replacing healthy stages, on the *suspicions* that their neighbours write to etcd when heartbeats stop. A link that flapped cost three of them, and outages of 2, 3 and 8 s
each cost one, although outages were [excused in two places](failure-detection.md#false-alarms): workers marked a suspicion *doubtful* if a witness was silent too,
and the planner counted withdrawn ones. A lost city's dead spares were tried first. And a stage that was merely very slow was never replaced.

**The choice.** The planner lives in a gateway, so let it see for itself. A gateway now keeps a link to every worker, and
hands the planner an `Observation` beside etcd's view. Workers only report which neighbours they cannot hear. Three rules replace the excuses:

1. **A ring whose batches are coming back is not repaired,** whatever etcd says of it.
2. **While most workers are unheard, and for as long again, nobody is at fault.** This is the only rule for outages (`control/planner/liveness.py`).
3. **A ring with a [twin](twins.md) is given 2.5 s more,** unless the twin is down too and the stage is unheard on both sides.

## How we knew

Every earlier fix reasoned from suspicions, and suspicions travel through etcd, over TCP. After an outage they arrive late, and
their withdrawals later still, in whatever order the connections wake. No rule on that evidence can tell an old
suspicion from a new one. What a gateway hears on its own links is never old.

| option | verdict |
|---|---|
| A longer wait for everyone | Without a twin it slows every real failover, which the issue forbids. |
| Suspicions sent straight to gateways, not through etcd | Always fresh, but gateways would no longer see the same evidence, and `relay status` would lose it. Not built. |
| **etcd accuses, and what the gateway itself hears may veto** | Chosen. It costs a beat ten times a second and a ping four times, for each pair of gateway and worker. |

The old stories of outages pass with their limits unchanged, and the witness, the doubtful flag and the count of false alarms are deleted.

**A flapping link and a lost city look alike** from Sydney. With Brisbane's link to Sydney cut, the first stages stop hearing
Brisbane, and so does the gateway. To wait out a 1 s cut would put a lost city's first stream at the edge of its 3 s. But Perth
still hears Brisbane. So each stage now reports on the stage after it too, and only one that *both* neighbours have lost is replaced at once.

**A lost city is one event.** A spare is skipped if it and every worker in its city are unheard. Twins with no spare between them merge at once.

**Going home** needs a spare at home. With exactly eight machines there is none: after Perth returns, one ring has two Melbourne
workers and the other two of Perth's, and each holds what the other needs. So one ring takes its twin's worker, which
already has the pages, and the twin is formed afresh. That cost one gap of under a second in virtual time. A ring with no twin goes home only when idle.

## Limping

A ring limps if, for a second, it has any of these beside its twin (or beside its own past, if it has no twin on the same route):

| symptom | catches |
|---|---|
| The least time that recent trips spent between stages is 1.3 times the usual, plus 40 ms | delay, and loss that parity does not mend |
| One stage's cost of a step of 128 rows has grown 2.2 times more than the other stages' | a slow processor, and short pauses |
| A worker answers pings 50 ms later than twice its twin's lateness | long pauses, and delay, even on an idle ring |
| It is stalled, and its twin has not been | pauses of seconds |

None of them grows much with load, which is why tokens a second are not among them: those depend on the text. A limping ring loses its
streams. After five seconds of symptoms the stage loses its seat, if one can be named: the slow one, or the only one that is late in its ring and its city.

**Wrong guesses, in order.**

- We first used the ring's smoothed trip. After an outage, or a new generation's first connections, it stays high for seconds, and a healthy
  Perth was replaced. Now each batch's own trip is used, and nothing counts for four seconds after a shared stall.
- A stage paused for 300 ms in every 400 went unnoticed on a light ring. Batches fall into step with the pauses, and those that waited
  are merged with those that did not. Hence the pings, whose period fits no round number.
- We counted a link's time for a row as part of a stage's cost. On `thin` that rises from nothing as load comes, unevenly, and evicted a healthy stage.
- On separate machines, a new first stage that was taking in its twin's pages ran four times slower for some seconds, and was evicted for it.
  A stage's cost is now not judged in its ring's first 15 s.
- With 100 ms more on one route, noise in the pings named a culprit. The margin went from 20 ms to 50, and a stage must now be later than its own city's spares too.
- A last stage's cost swings tenfold on a model with a large vocabulary, as only sampled rows pay for the output matrix. That evicted a healthy
  stage of Gemma. The last stage's cost now counts only if its pings are late too, so a merely slow processor there goes unnoticed.

We also deleted the old rule that a city with several accused stages is not tried again, trusting the gateway's ears instead, and gave its tests
those ears. A reviewer ran the old tests: when Perth is cut from its neighbours but not from Sydney, its stages were passed from ring to ring, and
five rings took 37 s to recover instead of 4. The rule is back, and so are the tests.

**Left undone.** Without a twin, a link that drops for a second is still taken for a death, because waiting would slow real ones. A path that
is slow between just two workers has no culprit, so its ring is only kept free of streams. Gateways do not vote on limping: one whose own path to a stage is bad may have it replaced.
