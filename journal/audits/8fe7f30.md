# The audit at `8fe7f30`

**Five promises are broken, 75 were kept, and 28 were not checked.** P28, P50 and P68 were known. P72 and P76 were kept in [the last audit](7c672c5.md), and are broken here,
each in some runs only. All five are of time or overload. No token, text, log-probability or tool call was wrong, missing or repeated. No stream ended
silently, no key was lost or came back, and no node logged a traceback.

**The judge itself counts seven,** with P61 and P62. They failed in one run, whose disk was full, and [the auditor set that run's verdict on them aside](#the-run-on-a-full-disk).

## Runs

All 27 scenarios of [the audit](../../tools/audit/README.md) ran with seed 91, and again with seed 92, each on eight cores. There, `restart-smollm2` stopped early, on a full disk.
In all there were 36,773 requests, 2,891,232 tokens, 322 faults, and 470 errors, each with its prefix. 17,917 of the requests were refused, nearly all in floods. No bound or workload was changed, and no miss was repeated.

**Fixes were still being made, so no one commit had the whole audit.** Each run took the newest, and `8fe7f30` was the last. Later commits are not covered.

| commit | seed 91 | seed 92 |
|---|---|---|
| `3031d58` | `stages`, `flood`, `stages-300`, `twins`, `twins-300` | |
| `02bfb99` | `flood-kill`, `flood-cold`, `flood-twins`, `gateways`, `no-spare` | |
| `759018d` | `rings`, `random`, `hybrid`, `windowed`, `cities`, `cities-single`, `preempt`, `restart`, `restart-smollm2` | |
| `39b3d5e` | `unequal`, `grammars`, `api` | |
| `731a75d` | `key-files`, `disks`, `old-etcd`, `large-request`, `speed` | `key-files` |
| `f695946` | | `disks`, `grammars`, `large-request`, `api`, `rings`, `twins`, `twins-300`, `flood`, `flood-kill`, `flood-cold`, `flood-twins`, `stages-300` |
| `1f9c072` | | `no-spare`, `gateways`, `stages`, `old-etcd`, `unequal` |
| `8fe7f30` | | `random`, `restart`, `key-files` again, `preempt`, `cities-single`, `cities`, `hybrid`, `windowed`, `restart-smollm2`, `speed` |

`key-files` ran again with seed 92 because the code for keys had changed. Both runs broke nothing.
With seed 92, `old-etcd` could not start its unsplit server, because another scenario had taken the port. Its true replies were computed afterwards by the audit's own code, and the same record was judged.

**The machine was not quiet.** Up to three scenarios ran at once, each on its own cores, and other work ran beside them. What the host took was not measured.
So a narrow miss is uncertain, but it stands until a quiet run says otherwise.

## Broken

| promise | scenario | seed 91 | seed 92 | bound | at `7c672c5` | cores busy, peak |
|---|---|---|---|---|---|---|
| P28 | `no-spare` | **Two** unstreamed requests got no byte for up to 32 s | **Seven**, for 30 s or more | a 200 at 27.5 s | three | |
| P50 | `twins-300` | **2.70 s** (pause), **1.04** (kill), 0.81 (cut) | at most 0.88 | 1.0 | 1.49, 1.04 | 82%, 84% |
| P68 | `flood` | **4.17** completions a second at twice the capacity | **4.14** | 5.1 | 4.10 | 46%, 55% |
| P72 | `flood-twins` | no stream was hedged | **12.4%** were, before any fault | 1% | kept | 79% |
| P76 | `large-request` | Two small requests waited **18.3** and **17.9 s** for a token | 11.7 | 15 | kept | 15% |
| P76 | `flood` | kept | **One** of the quiet tenant's 22 requests got a 429 | none | kept | 46% |

The causes below come from reading the records and the code. None was tested, and the misses of P72 and P76 have no test.

- **P28** was given up on purpose ([T18](../bugs/t18-whole-replies-are-silent.md)).
- **P50** is [T3](../bugs/t3-hedges-in-waves.md). The kill made three gaps pass the bound, but the pause made 298. It came 8 s after the other twin had lost its first stage, so probably
  all streams were on one ring, and the other lacked their pages. `twins` saw at most 0.69 s.
- **P68** is [T4](../bugs/t4-stage-lost-in-a-flood.md). At four times the capacity it was 5.59 and 5.57.
- **P72** saw 79 hedges for 636 streams. No client suffered: no gap passed 0.52 s, and no stage was replaced. Hedges are not logged, so the cause is a guess. Gaps fell to about 0.27 s for six seconds,
  and then some rose to 0.5 s. Since T3's fix, a delay of that size starts hedges.
- **P76 in `large-request`** is probably [H1](../bugs/h1-large-request-starves.md)'s cost: where the cache cannot hold both, small requests wait for a large one. Each of the two was overtaken by a large request of its own tenant.
  For comparison, seed 91 was run once on `7c672c5`, and saw 10.2 s. The rules for waiting have not changed since, and the order of requests differs from run to run. So this neither shows a regression nor rules one out.
- **P76 in `flood`** is a relative of [T11](../bugs/t11-quiet-tenant-refused.md). The quiet tenant asks every 10 s, and also as each phase begins, so two of its requests came 1.4 s apart. It then counted for 30 s as a tenant that asks often,
  and had less of the reserve. The refusal came at the end of that time.

## The run on a full disk

With seed 92, `restart-smollm2` computed every turn again after each power cut (P61), and first tokens took 7.1 to 8.4 s for a bound of 5.5 (P62). Its tokens were exact.
It then stopped, since there was no `kv-cache` to damage. Just afterwards the disk had 1.1 GB free, and the audit's own folders held 31 GB. P65 has Relay store nothing with under 2 GiB free, which would explain all of it.
There was no time to repeat the run. So P61 and P62 rest on `restart` with both seeds, and on `restart-smollm2` with seed 91. When the disk became that full is not known, so other late runs may have stored no pages either.

Afterwards a developer ran the same scenario and seed once, on the same source and with room on the disk. It broke no promise, and computed no token again.

## Kept, with a caveat

- **P69 is judged only until a fault.** Once a stage was lost, some requests ended with `full` after their 200. With seeds 91 and 92, that was 38 of all 509 accepted and 30 of 504 in `flood-kill`,
  11 of 397 and 12 of 403 in `flood-cold`, and 33 of 1,290 and none of 1,275 in `flood-twins`. All had their error within 14.6 s, which P75 allows. [T10](../bugs/t10-accepted-and-then-full.md) stands.
- **P42 has little slack at 300 streams:** 10.2 to 11.1 s, for a bound of 12.
- P43 took 14.1 and 13.7 s at 300 streams, for a bound of 22. Both times the second fault hit the same stage as the first.

## The judge's own test

**It caught all 34 lies,** in the records of seed 91.

The judge and its test were changed at `7c2136a`, by someone other than the auditor. **The change is at least as strict as before.** A stream is held to the same silence, and no bound moved.
Requests that are not streamed are now checked too: on both records of `no-spare`, the old judge keeps P28, the new one breaks it, and no other promise's row differs.
The test keeps its 31 lies, plants the one for Responses where it belongs, and adds three.

## Not checked

- P12, P20 to P24, P38, P45, P57, P59, P60, P64 to P66, P86, P87, P89, P90, P95, P99, and P101 to P108.
- Many of the kept only in part, as [the list](../../tools/audit/PROMISES.md) says. P5 was tried only with the toy on `lan` and `harbourline`, and P74 only with short answers, so their known misses stand.
- P96 and P97 only with grammars, and without measuring memory or a tenant's share.
- No scenario upgrades a cluster from 0.3.0, which is what several of the latest fixes to API keys are about.
- A power cut here loses no unsynced write, and both sources of the true tokens are Relay's own code.
