# The audit of `1b823a32`

By someone who wrote none of the code, four scenarios at a time, each once and on eight cores of its own. The judge kept 54 promises, found 5 broken, and did not check 59. Its selftest was not run.
[Promises](../../docs/promises.md) has each verdict, and the misses that are known from other tests.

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
