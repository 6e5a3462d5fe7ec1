# T569: Where nodes wait for cores, promises of time are missed

State: open

## How it showed

Each of these had every node on one machine, whose cores were full or shared.

| | saw | bound |
|---|---|---|
| A lost stage, beside other load (P41) | 3.3 to 3.7 s | 2.5 |
| A handover under 300 streams (P93) | 1.39 to 1.60 s | 1.5 |
| [A flood on three cores](../fair-queue.md#the-floods-on-too-few-cores) (P68, P74, P76) | 0.62 of the tokens a second, and gaps of 7.1 s | 0.9; 3.5 |
| A first token beside [30 tenants that flood with many choices](t21-tokens-wait-behind-refusals.md), on three cores (P96 speaks of one) | 2 to 5 s | 2 |
| [Other gateways' streams](../hollow-workers.md), when one is lost among 12,800 | A gap of 3.6 s | |

The audit's `trials` has also missed P41 and P42 with two seeds: once on four shared cores, and [once on eight that were 82% busy](../audits/1b823a32.md). There 2.5 s passed between the gateways' reports of a silent stage and the new plan.
That was [most likely etcd's syncs](../audits/stall-in-trials.md) on a shared disk, which 0.7 no longer makes.

[The audit of `86e8e0c4`](../audits/86e8e0c4.md) saw three more, which were not traced. A cut cost 2.9 s on six cores that were 83% busy (P42). A cluster on four full cores was whole 87 s after a change of model, for 75 (P6).
A front with a seventh of a core sent 570 requests their 200 after up to 34 s, for 25 (P28).
Its speculation on `lan` also made 0.59 of off, for 0.95 (P5), and [2.56 on four cores of a quiet host](../audits/86e8e0c4.md#afterwards). No test shows that one.

## Cause

The first three keep their bounds in virtual time, which charges nothing for Python's own work, and the first and third kept them on quiet cores. The last two were not traced or run again.
When every worker is paused for 0.7 of the time, virtual time misses too. There a sound stage is replaced just after the fault, and gaps reach 6.9 s.

## Fix

None. Give each node a core of its own.

## Test

`test_a_handover_and_a_lost_stage_keep_their_bounds_on_machines_that_wait_for_a_core` is expected to fail, and passes with no pauses in `tests/simulator/test_partners.py`.
So is `test_a_stage_lost_in_a_flood_keeps_its_bound_on_machines_that_wait_for_a_core`: its gap is 5.0 s, and it keeps the bound with no pauses.

The last two rows have one each too, and `tests/simulator/test_busy_machines.py` shows that either cause alone keeps the bound. Pauses only stand in for the waits, so these show the same symptom, and do not prove its cause.

| expected to fail | with both | with no pauses | with pauses alone |
|---|---|---|---|
| A first token beside 30 floods, as workers pause | 4.6 s | 0.3 | 0.8 |
| A gap at a surviving front when a core loses power, as cores and fronts pause | 2.5 s | 1.4 | 0.5 |

No promise bounds that gap, but P231 has a stream go on after 0.8 s, and the test allows it 2. Streams whose own core survived had no longer gaps for the loss.
