# The audit of `721317df`

By someone who wrote none of the code, on eight cores, with other work on the machine. The judge kept 74 promises, found three broken, and did not check 41. Its selftest caught all 60 lies.
[Promises](../../docs/guarantees.md) adds what other independent tests of the same commit found.

## Misses

| promise | scenario | saw | bound | cores busy |
|---|---|---|---|---|
| P42 | `stages` | A gap of 3.0 s | 2.5 | 58% |
| P68 | `flood-cold`, `flood-kill` | 505 and 507 tokens a second | 691 | Under 40% |
| P116 | `limits`, seed 8301 | 14 streams | 9.1 | 100%, since the tester's own cluster was starting |

A second checker, written for this audit, read the same records and found only [W804](../bugs/w804-two-missed-endings.md).
In `preempt` the port of the true replies' server was taken, so they were fetched again for the same record.

Not run: `rings`, `twins`, the three of `cities`, both of `restart`, `old-etcd`, `large-request` and `flood-twins`.

## Runs

| scenario | seed | requests | complete | refused | hung up | errors | resumed | tokens | faults | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|
| limits | 8301 | 3,831 | 215 | 3,612 | 4 | 0 | 0 | 45,114 | 4 | 83% |
| usage | 8301 | 253 | 233 | 0 | 20 | 0 | 73 | 34,159 | 7 | 57% |
| settings | 8301 | 290 | 261 | 4 | 25 | 0 | 0 | 36,822 | 4 | 57% |
| streak | 8301 | 4 | 4 | 0 | 0 | 0 | 0 | 1,600 | 5 | 37% |
| stages-300 | 8301 | 319 | 319 | 0 | 0 | 0 | 0 | 159,082 | 3 | 57% |
| usage | 8302 | 235 | 218 | 0 | 17 | 0 | 50 | 31,247 | 7 | 89% |
| limits | 8302 | 4,199 | 227 | 3,967 | 5 | 0 | 0 | 52,945 | 4 | 90% |
| conversations | 8301 | 186 | 175 | 0 | 11 | 0 | 0 | 15,579 | 0 | 72% |
| flood-cold | 8301 | 2,520 | 401 | 2,119 | 0 | 0 | 0 | 51,328 | 1 | 25% |
| flood-kill | 8301 | 2,445 | 701 | 1,744 | 0 | 0 | 0 | 89,728 | 1 | 28% |
| flood | 8301 | 2,499 | 1,205 | 1,294 | 0 | 0 | 0 | 154,240 | 0 | 27% |
| gateways | 8301 | 503 | 467 | 4 | 32 | 10 | 99 | 65,403 | 16 | 52% |
| rolling | 8301 | 319 | 292 | 0 | 26 | 1 | 0 | 42,008 | 8 | 58% |
| speed | 8301 | 400 | 400 | 0 | 0 | 0 | 0 | 60,000 | 0 | 30% |
| twins-300 | 8301 | 486 | 486 | 0 | 0 | 0 | 0 | 243,898 | 4 | 86% |
| grammars | 8301 | 423 | 418 | 0 | 0 | 5 | 0 | 20,235 | 2 | 37% |
| trials | 8301 | 3,191 | 2,661 | 0 | 55 | 521 | 2,692 | 103,488 | 15 | 56% |
| choices | 8301 | 18 | 18 | 0 | 0 | 0 | 0 | 720 | 0 | 50% |
| fronts | 8301 | 193 | 174 | 0 | 19 | 0 | 0 | 25,846 | 4 | 93% |
| hang-ups | 8301 | 24 | 24 | 0 | 0 | 0 | 23 | 1,282 | 0 | 42% |
| key-files | 8301 | 70 | 65 | 0 | 5 | 0 | 2 | 9,169 | 2 | 85% |
| keys | 8301 | 242 | 227 | 0 | 13 | 2 | 39 | 35,112 | 9 | 91% |
| resumes | 8301 | 24 | 24 | 0 | 0 | 0 | 0 | 1,425 | 0 | 70% |
| smaller-spare | 8301 | 1 | 1 | 0 | 0 | 1 | 1 | 150 | 1 | 32% |
| unequal | 8301 | 19 | 19 | 0 | 0 | 0 | 0 | 2,405 | 3 | 59% |
| changed-disks | 8301 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 3 | 72% |
| disks | 8301 | 156 | 147 | 0 | 9 | 0 | 23 | 20,806 | 6 | 93% |
| from-03 | 8301 | 37 | 33 | 0 | 4 | 0 | 2 | 5,575 | 6 | 80% |
| from-04 | 8301 | 52 | 44 | 0 | 8 | 0 | 5 | 6,782 | 6 | 94% |
| lone-front | 8301 | 506 | 502 | 0 | 4 | 0 | 9 | 10,476 | 3 | 52% |
| long-queue | 8301 | 66 | 66 | 0 | 0 | 0 | 0 | 66 | 1 | 31% |
| no-spare | 8301 | 141 | 127 | 0 | 14 | 160 | 136 | 19,110 | 3 | 44% |
| replacements | 8301 | 336 | 314 | 0 | 22 | 0 | 0 | 45,790 | 4 | 90% |
| preempt | 8301 | 230 | 225 | 0 | 5 | 0 | 0 | 99,107 | 2 | 58% |
| api | 8301 | 1,008 | 1,008 | 0 | 0 | 0 | 0 | 24,244 | 0 | 61% |
| hybrid | 8301 | 51 | 47 | 0 | 4 | 0 | 0 | 6,693 | 14 | 93% |
| random | 8301 | 143 | 138 | 0 | 5 | 0 | 0 | 19,276 | 30 | 90% |
| stages | 8301 | 683 | 619 | 0 | 63 | 1 | 0 | 87,973 | 12 | 42% |
| weights | 8301 | 2,095 | 2,095 | 0 | 0 | 0 | 0 | 100,560 | 2 | 75% |
| windowed | 8301 | 45 | 39 | 0 | 6 | 0 | 0 | 6,672 | 14 | 80% |
