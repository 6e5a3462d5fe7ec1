# Workers with no lease, and an etcd that does not sync, from outside

No answer was wrong or cut. A reboot lost the plans ([T1740](../bugs/t1740-a-reboot-forgot-the-plans.md), mended), and a woken coordinator lists a dead worker again ([T1742](../bugs/t1742-a-dead-worker-is-listed-again.md), open).
A worker crashed in its first fetch ([H1743](../bugs/h1743-first-fetch-found-no-gateway.md), mended). Reading found [S1741](../bugs/s1741-a-worker-was-sent-all-the-news-again.md).

By someone who wrote none of [that design](../link-is-the-lease.md), with the toy, on four cores of a Xeon (Ice Lake, 2.8 GHz) that other tests kept over 90% busy. So no time here proves much.

## Promises

| promise | tried | verdict |
|---|---|---|
| Exact tokens, and no silent end (P1 to P3, P6) | `two-gateways`, seed 81: 98 requests. One gateway reboots as a stage dies, and each coordinator is starved as another does. | Kept |
| No sound stage is replaced, or sound worker given up (P10) | The same | Kept by the logs. The judge said broken, since the scenario took an earlier victim's lines for new ones. It is mended, and was not run again. |
| Both, with seven gateways | `seven-gateways`, seed 82: 69 requests, as each city is lost in turn | Exact, with no error. The judge said that P10 was broken, since the scenario misread the logs' format. Its mended test, applied to the recorded lines, finds only the lost city's workers given up. |
| Stages keep their layers through a reboot (P61) | `reboots`, seed 80 | Broken, and mended. With the fix the plan came back both times. After all had rebooted, one stage went to its partner, which the planner allows, and the scenario now does too. That run's oracle found its port taken, so only plain streams were compared. A third run compared all, and broke only P10, by H1743. |
| A lost stage is back in 3 s (P41) | `reboots` and `two-gateways` | Kept in six of seven. The other took 6.6 s, a second after a straggler had been moved, on cores that were 92% busy. |
| A repair with one coordinator paused, or cut from some workers or from etcd | Drawn runs in virtual time, for 150 s | All exact, and mended within 2.2 s. In one, a gateway that was cut from a whole city also replaced the sound stage there. That rule is older than this design. |
| A worker that is cut from every gateway, for 3 to 70 s, keeps its stage and registers again | 28 drawn runs, some of them restarts | Kept, within 1 s |
| Nothing that was confirmed lives only in etcd (P8) | By reading | It holds members, plans, and drains, which a node remembers itself |
| A removed worker stays out, and none registers as another (P79, P85) | By reading, and the existing tests | Kept |
| A deployment that followed 0.6's documents works | By reading | They asked for ports 7400 to 7403 between all machines. A worker's terminal now names the port that it waits for. `RELAY_ETCD_BINARY` needs 3.4.16, which the manual now says. |

**Not checked:** writes that are really lost; bills; `tools scale churn`; and why forming sometimes stalls.
A restored snapshot, or a failed write-back, keeps its boot id. Its member then has an old disk, and votes from it only when the others have no quorum without it, as before.

## Changed tests

| test | verdict |
|---|---|
| `test_etcd_batches.py`, `test_shared_watches.py` | Deleted with their code |
| `test_guard.py`, now `test_workers_claims.py` | As strict. A record can no longer hold 100 writes, and two cases are new. |
| `test_joining.py`, `test_up.py` | Stricter: a worker may not even read |
| `test_node_resilience.py` | Its records now come in one burst, which merges easily. `test_worker_records.py` bounds a steady flow. |
| `test_other_weights_are_refused` | Moved to the simulator, and `test_hostile.py` has it on real programs. A refused worker may now be in etcd for a moment, and gets no stage. |
| `test_hostile.py`, `test_spares_claims.py` | As strict |
| `tools/scale/churn.py` | It also counts workers given up. But the agent and its accounts process each get the share that the agent had alone, so its runs do not compare with earlier ones. |
| The simulator's worker that is cut from every gateway | Harsher, and truer: real workers reached etcd only through gateways |
