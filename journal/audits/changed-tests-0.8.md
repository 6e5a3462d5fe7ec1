# The tests that changed between `b12e870e` and `6f9f601e`

Someone who wrote none of them read each change to an existing test, audit scenario or scale tool, and checked whether what 0.7 had loosened is back.
They were read, and not run, but for the three that this reading changed. Tests of features that were taken out again are left aside.
New tests were read for ways to fail by chance; those of the models, the quoted tags and the start queue were only searched for sleeps and clocks.

| test | change | verdict |
|---|---|---|
| **What 0.7 loosened** | | |
| Seven gateways, with their hollow workers in one process (`e63eca72`) | It runs again, as an expected failure of [H3250](../bugs/h3250-workers-that-share-a-core-stay-down.md) that may also pass. | **Partly restored.** 0.6 had to pass it. Cut streams are excused, and a run that times out is not searched for wrong tokens. |
| The flood from 10**6 tenants, and one stage's chat beside long prompts (`0a57ad29`); seed 7586 | Their marks are gone, and their bounds are the same. | Restored |
| `churn` (`7ecc2449`) | An agent and its accounts share 0.3 of a core again. | Restored. It [passed its one run](../moving-streams.md) since, and CI does not run it. |
| Six deleted expected failures (`ffd7e944`) | W420 is mended where a tag has a token. S412 is an expected failure again. The tests of W421 and of the rest of W420 first show that both meanings have the same tokens. | Restored, or argued in [the limits](../limits.md). S385 has no test. S730's argument rests on a trial, and is no proof. |
| The bounds on a total's memory (`135f6019`) | The 50 bytes are back, for the two kinds of request that keep a row, as expected failures of [H3208](../bugs/h3208-a-totals-memory-grows.md). | Restored, and missed. The tests that matched a retry to its request stay deleted with their code; [W304](../bugs/w304-a-retry-was-billed-twice.md) has new ones for the proxies. |
| The audit's resumes by tokens alone (`89b85600`) | A 400 is excused only once a call has begun among the client's tokens. | Restored to P26. The tests of resumes inside a call still send the fingerprint, as P26 asks. |
| Stages that are killed inside calls (`63c603de`) | `test_dialects.py` runs with and without `steer`, and `test_unsteered_calls.py` covers each kind of model. | Restored. About 70 to 75% of the audit's guided requests are still steered. |
| The floors of `test_grammars.py` with no `steer` | "At least one" became over 9 and 8 for the same schemas, and over 40 for new ones of labels. | **Still looser** than the first 40 and 18, which the toy reaches only with `steer`. |
| `test_replay.py` with no `steer` | A new test resumes inside a lured number, and none of its calls may end early. | Restored by that test. The earlier unsteered cases still have no bound on early endings. |
| `test_steered.py` | It runs attention, hybrid and windowed models again. | Restored |
| The scale tool's limits (`9790fa7c`) | `limits` takes one tenant in ten by default, and a whole run with 60 streams tests that. | Restored. A whole run still sets none unless asked. How refusals and patience are counted is as in 0.7. |
| **Changed since 0.7** | | |
| `test_fuzz.py` | It excuses `invalid_output`, but only under a schema or a forced call. Seeds are fixed, and `/completion` and `/infill` write two tokens. | **Looser:** 0.7 allowed no 5xx, though that error is documented. No fuzzed request has a fresh seed. A new test covers a completion with no limit. |
| `test_whole_runs.py` | Its bystander is back. A load waits for every ring, the loss waits up to 15 s for settled streams, and up to five loads are run to get them. | As strict for wrong and cut streams, since every load counts. **Looser** in that a false alarm before the loss is waited out. |
| Hollow workers' links | They cannot move to a forwarder. They were TCP already. | The scale runs do not cover moving links. |
| A busy ring that loses power, in `test_resizing.py` | Its rows take 1,200 µs, not 1,600. The first case is an expected failure of [T2140](../bugs/t2140-recomputing-overruns-the-gap.md). | **Looser,** with the bug open. That case had lost its check of exactness, which **this reading put back,** outside the mark. |
| Starved workers, and twins that exchange machines | They pass at 60 s and 3 s. The first bounds, 30 s and 2.5 s, are expected failures. | **Looser** than first written, with [T2210](../bugs/t2210-starved-workers-leave-long-gaps.md) and [T2230](../bugs/t2230-an-exchange-overruns-its-gap.md) open |
| The audit's `shrinks` | Its clients wait 260 s for a request, not 180, and each fault waits for the last one's growing back. | **Still easier** than its first form. The bound of 20 s on a gap is the same. |
| Removing a lost gateway, in `test_gateways.py` and the audit's `disks` and `lost_gateways`; two hung machines in `test_keeping_usage.py` | The first need `--force`. The hung machines are stopped, and no longer lose power, and totals must then be whole. | They follow a stricter product ([L3000](../bugs/l3000-cut-off-gateway-was-removed.md)). Other tests remove a machine that lost power. |
| `test_removal_guard.py`, `test_usage_log_holders.py`, `test_copying_usage_logs.py` | They follow the new guard, with real accounts in place of mocks. | Stricter |
| Totals of 0.6's copies, in `tests/migrations` | A total must be the same in any order, and be one that 0.6 could give. | Stricter in order ([W3210](../bugs/w3210-migrated-total-depended-on-order.md)). **Looser** in that it does not say which of 0.6's totals. |
| `test_one_copy.py` | It waits for the new worker's process, and not for an outage. | As strict |
| Forced calls in `test_families.py`; the audit's `resumes`; `test_accounting.py`; `test_up.py` | A tag must be its own token; tokens alone must join up under a cut; a refusal must name its cause; an end has 100 s, not 120. | Stricter |
| The refusals of Qwen3's YaRN and of `dbrx`; the warning of biased keys; the waits in `tests/control/test_resizing.py`; a dear drafter's chain | They follow what the product now does. | As exact as before |
| Lanes, caches and `PYTHONHASHSEED` | Real clusters no longer share cores with the simulator, and each test process has its own cache. | No test left CI, and none is tried again. |
| The rest | They follow renamed calls and new fields, or add cases. | As strict |
| **New tests that could fail by chance** | | |
| An error with a prefix, in `test_proxies.py` | It ended while its front was still exiting, and the next test shares that cluster. | **Mended:** it waits for the exit. |
| A front that hangs, in `test_keeping_usage.py` | It asked once for a whole total, which a late gateway would spoil. | **Mended:** it waits for one. A removal's gap would last, and still fail it. |
| `test_slow_readers.py` | Its clients read nothing while 3,000 tokens are generated, and one waits 30 s more. A front drops such a client after 120 s. | Left. It needs about 35 tokens a second from the toy. |
| `test_whole_runs.py` | Its runs that must pass use real time, so a starved host can give them H3250. A traceback fails even the marked run. | Left. They need their own cores. |
| A dripping reply in `test_many_gateways.py`; shared handshakes in `test_tunnel.py` | The first fails if its process stops for 6 s, and the second if 30 calls take minutes. | Left, as unlikely |
| A run with fewer gateways, in `test_up.py` | It asks once for a whole total, just after the start. | Left. It has one gateway, and a short total at the start is what it tests. |
