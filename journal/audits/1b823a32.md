# The audit of `1b823a32`

By someone who wrote none of the code, four scenarios at a time, each once and on eight cores of its own. The judge kept 54 promises, found 5 broken, and did not check 59. Its selftest was not run.
[Verdicts](#verdicts) has each one, and the misses that are known from other tests.

## Misses

| promise | scenario | saw | bound | cores busy |
|---|---|---|---|---|
| P26 | `resumes` | A 400, twice, for a prompt that was cut ([H75](../bugs/h75-resume-needs-a-fingerprint.md)) | A 200 that joins up | |
| P41, P42 | `trials`, stage 0 cut off | The first stream back after 3.7 s, and a gap of 4.0 s | 2.5 | 82% |
| P41, P42 | `trials`, stage 2 paused | The first stream back after 2.7 s, and a gap of 3.0 s | 2.5 | 75% |
| P50 | `twins-300` | Gaps of 1.17 s after a pause and 1.64 s after a cut (probably [T3](../bugs/t3-hedges-in-waves.md)) | 1.0 | 85% and 86% |
| P68 | `flood-cold`, `flood-kill` | 503 and 506 tokens a second ([T300](../bugs/t300-a-ring-fills-slowly.md)) | 691 | Under 40% |

In `trials`, neighbours reported both silences within 1.4 s. But the new plans reached the workers 2.5 and 1.4 s after those reports, where `stages` took 0.1 to 0.6 s in the faults that were read.
The cause was not found. It may be the planner's wait after a false alarm ([T564](../bugs/t564-slower-repair-after-a-false-alarm.md)), though the logs show no needless repair before. Or it may be slow writes to etcd, since four clusters shared one disk.

Not run, for lack of time: `api`, `stages-300`, `no-spare`, `rings`, `streak`, `lone-front`, `long-queue`, `conversations`, `twins`, `random`, `hybrid`, `windowed`, `cities`, `cities-single`, `cities-brief`, `preempt`, `restart`, `restart-smollm2`, `old-etcd`, `changed-disks`, `weights`, `large-request`, `flood-twins`, `speed`.

## Runs

| scenario | seed | requests | complete | refused | hung up | errors | resumed | tokens | faults | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|
| stages | 9901 | 582 | 528 | 0 | 48 | 6 | 0 | 80,106 | 12 | 52% |
| limits | 9901 | 4,744 | 242 | 4,491 | 10 | 1 | 0 | 48,773 | 4 | 61% |
| gateways | 9901 | 503 | 452 | 4 | 35 | 24 | 103 | 67,043 | 16 | 55% |
| trials | 9901 | 3,059 | 2,410 | 0 | 64 | 632 | 2,549 | 97,438 | 15 | 61% |
| usage | 9901 | 177 | 159 | 0 | 16 | 2 | 72 | 24,288 | 7 | 36% |
| settings | 9901 | 297 | 273 | 0 | 19 | 5 | 0 | 39,916 | 4 | 47% |
| rolling | 9901 | 354 | 322 | 0 | 27 | 5 | 0 | 45,911 | 8 | 44% |
| fronts | 9901 | 218 | 198 | 0 | 16 | 4 | 0 | 30,165 | 4 | 39% |
| replacements | 9901 | 290 | 263 | 0 | 24 | 3 | 0 | 39,549 | 4 | 46% |
| unequal | 9901 | 18 | 17 | 0 | 1 | 0 | 0 | 2,952 | 3 | 10% |
| key-files | 9901 | 85 | 77 | 0 | 5 | 3 | 2 | 12,285 | 2 | 28% |
| grammars | 9901 | 416 | 388 | 0 | 0 | 28 | 0 | 19,774 | 2 | 35% |
| keys | 9901 | 251 | 223 | 0 | 24 | 4 | 37 | 31,962 | 9 | 35% |
| disks | 9901 | 161 | 145 | 0 | 12 | 4 | 21 | 20,818 | 6 | 48% |
| hang-ups | 9901 | 24 | 22 | 0 | 0 | 2 | 23 | 1,217 | 0 | 43% |
| choices | 9901 | 18 | 18 | 0 | 0 | 0 | 0 | 720 | 0 | 29% |
| resumes | 9901 | 24 | 24 | 0 | 0 | 0 | 0 | 1,342 | 0 | 24% |
| smaller-spare | 9901 | 1 | 1 | 0 | 0 | 1 | 1 | 150 | 1 | 10% |
| from-03 | 9901 | 47 | 40 | 0 | 4 | 3 | 4 | 7,010 | 6 | 27% |
| from-04 | 9901 | 52 | 48 | 0 | 4 | 0 | 2 | 7,216 | 6 | 28% |
| flood-kill | 9901 | 2,354 | 701 | 1,653 | 0 | 0 | 0 | 89,728 | 1 | 30% |
| twins-300 | 9901 | 347 | 347 | 0 | 0 | 0 | 0 | 173,644 | 4 | 81% |
| flood-cold | 9901 | 2,418 | 402 | 2,016 | 0 | 0 | 0 | 51,456 | 1 | 24% |
| flood | 9901 | 2,698 | 1,223 | 1,475 | 0 | 0 | 0 | 156,544 | 0 | 31% |

## Verdicts

| promise | what was seen |
|---|---|
| P26. A `resume` joins up on any gateway. | Two got a 400, since their prompts had been cut to the KV cache and they had no fingerprint ([H75](../bugs/h75-resume-needs-a-fingerprint.md)). P26 now demands it there. |
| P41, P42. With a partner, a lost stage costs no gap over 2.5 s. | 4.0 s after a cut and 3.0 s after a pause, with three gateways and guided answers. The first streams were back after 3.7 and 2.7 s. The repair began late, and the cause is not known. |
| P50. With twins, a lost stage costs no gap over 1.0 s. | 1.2 s after a pause and 1.6 s after a cut, under 300 streams on eight cores that were 86% busy (probably [T3](../bugs/t3-hedges-in-waves.md)). |
| P68. An overloaded ring makes 0.9 of its tokens a second. | 0.66 of its output in a flood's first 50 s, while it fills ([T300](../bugs/t300-a-ring-fills-slowly.md)). |

These are also known to be missed, in cases that this audit does not have or allows for. The [known issues](../../docs/known-issues.md) have the full list.

| promise | what is known |
|---|---|
| P5. Speculation keeps 0.95 of the speed. | Not always with very short answers, or on a ring that prompts nearly fill ([F300](../bugs/f300-under-the-floor.md), [F301](../bugs/f301-easy-streams-on-a-busy-ring.md)). |
| P35. After SIGTERM a gateway refuses new requests. | Only after `--shutdown-delay-s`, 5 s, so that no request fails behind a load balancer. Its check allows for that delay. |
| P76, P96. One tenant cannot hold up another. | A flood of callers with no key, or of made-up names, can ([a limit](../../docs/tenants.md#api-keys), [T567](../bugs/t567-a-flood-of-new-names.md)). |
| P90. A model changes with no failed request. | After a cancelled change on the only ring, requests that came in its pause fail ([H1061](../bugs/h1061-cancel-strands-waiting-requests.md)). |
| P115. Old state folders keep every deletion. | 0.3 recorded none, so a backup of its keys file brings deleted keys back if you import it ([S410](../bugs/s410-old-copies-bring-keys-back.md)). |

### Each promise

[The list](../../tools/audit/PROMISES.md) has each one's words, and says which part of it is checked. *Kept* means that every check passed in the scenarios that ran. It does not overrule the table above, or the
[known issues](../../docs/known-issues.md), which include misses under loads that the audit does not have.

| about | kept | kept, but checked only in part | broken | not checked |
|---|---|---|---|---|
| The five above | P1 to P4 |  |  | P5 |
| Robustness and set-up | P6, P7 | P8, P10 |  | P9, P11, P12 |
| Exact output | P13 to P15, P19 | P109 |  | P16 to P18, P20 to P24 |
| The API | P25, P28, P30, P34, P35 | P29, P33, P39, P110 | P26 | P27, P31, P32, P36 to P38, P40, P112 |
| Losing a stage, without twins | P44, P49 | P43 | P41, P42 | P45 to P48 |
| Twins |  | P52 | P50 | P51, P53 to P60 |
| Stored pages |  |  |  | P61 to P67 |
| Overload | P69 to P73 | P74 to P76 | P68 | P77 |
| Machines, keys and trust | P79, P80, P84, P88, P93, P115 | P78, P81, P82, P85, P89, P90, P92, P111 |  | P83, P86, P87, P91, P94, P95 |
| Tenants | P116 | P113, P114 |  | P117 |
| Hostile callers and bad hardware |  | P96 to P98 |  | P99 |
| The network |  |  |  | P100, P101 |
| Sizes, speeds and tools |  |  |  | P102 to P108, P118 |

### What it could not see

- It ran on one machine, with processes and network namespaces standing for machines. Power cuts were SIGKILL, so no unsynced write was lost.
- Both sources of the true tokens are Relay's own code, so a wrong kernel or template would not show. It ran only the toy, and a copy of it with another first layer.
- Most scenarios keep 120 streams or fewer in flight, so a time that was kept may still be missed at 300.
- No cluster was large enough for [cells](../../docs/architecture.md#cells), or had more gateways than etcd has seats.
- 24 scenarios were not run, for lack of time, among them `api`, `speed`, and those of hybrid models, cities and stored pages. [The audit](1b823a32.md) names them.
- One seed is few. Several bounds have been missed with one seed and kept with another: P74, P75 and P116 broke in earlier audits.
