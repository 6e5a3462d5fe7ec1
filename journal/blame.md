# Whom to blame, and when

**The problem.** The [planner](planning.md) kept replacing healthy stages, on the *suspicions* that their neighbours
write to etcd when heartbeats stop. A link that flapped cost three of them, and outages of 2, 3 and 8 s each cost one,
although outages were [excused in two places](failure-detection.md#false-alarms): workers marked a suspicion *doubtful*
if a witness was silent too, and the planner counted withdrawn ones. A lost city's dead spares were tried first. (A
stage that is merely slow has [its own entry](limping.md).)

**The choice.** The planner lives in a gateway, so let it see for itself. A gateway now keeps a link to every worker,
and hands the planner an `Observation` beside etcd's view. Workers only report which neighbours they cannot hear. Three
rules replace the excuses:

1. **A ring whose batches are coming back is not repaired,** whatever etcd says of it.
2. **While most workers are unheard, and for as long again, nobody is at fault.** This is the only rule for outages
   (`control/planner/liveness.py`).
3. **A ring with a [twin](twins.md) is given 2.5 s more,** unless the twin is down too and the stage is unheard on both
   sides.

## How we knew

Every earlier fix reasoned from suspicions, and suspicions travel through etcd, over TCP. After an outage they arrive
late, and their withdrawals later still, in whatever order the connections wake. No rule on that evidence can tell an
old suspicion from a new one. What a gateway hears on its own links is never old.

| option | verdict |
|---|---|
| A longer wait for everyone | Without a twin it slows every real failover, which we had promised not to do. |
| Suspicions sent straight to gateways, not through etcd | Always fresh, but gateways would no longer see the same evidence, and `relay status` would lose it. Not built. |
| **etcd accuses, and what the gateway itself hears may veto** | Chosen. It costs a beat ten times a second and a ping four times, for each pair of gateway and worker. |

The old stories of outages pass with their limits unchanged, and the witness, the doubtful flag and the count of false
alarms are deleted.

**A flapping link and a lost city look alike** from Sydney. With Brisbane's link to Sydney cut, the first stages stop
hearing Brisbane, and so does the gateway. To wait out a 1 s cut would put a lost city's first stream at the edge of its
3 s. But Perth still hears Brisbane. So each stage now reports on the stage after it too, and only one that *both*
neighbours have lost is replaced at once.

**A lost city is one event.** A spare is skipped if it and every worker in its city are unheard. Twins with no spare
between them merge at once.

**Going home** needs a spare at home. With exactly eight machines there is none: after Perth returns, one ring has two
Melbourne workers and the other two of Perth's, and each holds what the other needs. So one ring takes its twin's
worker, which already has the pages, and the twin is formed afresh. That cost one gap of under a second in virtual time.
A ring with no twin goes home only when idle.

## What went wrong

**After an outage of 8 s, streams waited 1.84 s more,** against a bound of 1.5. A link that had been silent for 5 s was
dropped and dialled again, because TCP's retransmissions back off so far that a new connection is quicker. But links now
carry datagrams, which probe a dead path several times a second. Redialling them only added three round trips of
handshakes. A link that has used datagrams is now kept for 20 s, and the extra wait fell to under a second. Outages
longer than 20 s still pay for the handshakes.

**Gemma's first stage was taken for dead while it loaded,** and so were two spares after it. Building its tokenizer and
indexing its vocabulary are two native calls that hold Python's interpreter lock, for 0.8 and 1.3 s on a busy machine,
and so no heartbeat leaves. A worker that has told etcd that it is loading is now given 5 s.

**We deleted one rule too many:** that a city with several accused stages is not tried again. We trusted what the
gateway hears instead, and changed the tests to match. A reviewer ran the old tests: when Perth is cut from its
neighbours but not from Sydney, its stages were passed from ring to ring, and five rings took 37 s to recover instead
of 4. The rule is back, and so are the tests.

**Left undone.** Without a twin, a link that drops for a second is still taken for a death, because waiting would slow
the recovery from real ones.
