# The audit of `86e8e0c4`

**No token was wrong, no stream was silently cut, and nothing confirmed was lost,** in 15,776 requests, 1,860,875 tokens and 143 faults.
Of 128 promises, 63 were kept (39 of them checked only in part), 11 were broken, and 54 were not checked.
The judge itself printed 58 kept and 16 broken. [Five of those were its own errors](#five-verdicts-that-were-overruled), and the auditor overruled them.

Someone who wrote none of the code ran 25 of the 59 scenarios, each once, on a seed drawn at the start. Five ran at a time, each on four or six cores of a Xeon Ice Lake, where the audit asks for eight.
Other work ran on the host's last eight cores.

## Misses

| promise | scenario | saw | bound | cores busy | open bug |
|---|---|---|---|---|---|
| P5 | `speed`, on `lan` | With speculation, the median stream had **0.59** of its speed without, the slowest 1% 0.63, and the total 0.72 | 0.95 | 87% of four | [T569](../bugs/t569-times-on-too-few-cores.md), [probably](#afterwards) |
| P6 | `replacements` | The cluster was whole about 87 s after a model's replacement and a coordinator's kill. It served meanwhile. | 75 s | 94% of four | [T569](../bugs/t569-times-on-too-few-cores.md) |
| P10 | `dial-out` | A healthy stage that only dials out was replaced when its neighbour's address changed | None is replaced | 89% | [T2320](../bugs/t2320-a-forwarded-stage-is-taken-for-dead.md) |
| P26 | `resumes` | Two resumes by tokens alone got a 400, under `truncate_prompt_tokens: -1` | They join up | | [H2260](../bugs/h2260-four-promises-gained-exceptions.md) |
| P28 | `shedding` | 570 of 8,782 requests had their 200 after 26.5 to 34.2 s | 25 s, plus 1.5 | The front had a seventh of a core | T569 |
| P41, P42 | `gateways` | A stage was killed with each member of etcd in turn. Gaps were 1.5, **8.4** and **2.8** s, and the first stream was once back after **7.6** s. | 2.5 s | 86 to 90% | [T2330](../bugs/t2330-a-repair-waits-for-an-election.md) |
| P42 | `stages` | A gap of 2.9 s after a cut | 2.5 s | 83% | T569, probably |
| P76 | `shedding` | A tenant with 8 streams was refused 48 times in another's flood | Never | | H2260 |
| P117 | `shedding` | A shed request had no record | It has one | | H2260 |
| P401 | `shrinks` | A gap of 20.6 s after a city was cut off. A lost machine cost 17.9 s, and a drain 16.6. | 20 s | 75% | [T2140](../bugs/t2140-recomputing-overruns-the-gap.md) |
| P403 | `dial-out` | A stage that only dials out went home for good 91 s after its machine returned | 75 s | About 90% | T2320 |

Three kinds of miss were new.

- **Speculation on `lan`.** A cluster and its clients shared four cores. The median stream made 9.4 tokens a second with speculation off, and 5.6 with it on.
  The cause was not traced. Drafting probably took cores from the other stages. The arms ran once each, a minute apart, and the auditor read logs on the same cores for a few seconds of the slower one. On `harbourline` the gain was 1.85.
- **A stage lost with a member of etcd.** The gateways noticed within 1.5 s. All three then logged "etcd did not take the plans", with no answer, 3.3 to 3.7 s later. The new plan was first proposed 4.8 s after the report.
  So the repair waited for etcd, perhaps through an election. Why that took so long was not found.
- **Stages that only dial out.** One went home, and its neighbour, which also only dials out, got a forwarded link to it after 1.1 s. Half a second later that neighbour called it silent, and it was replaced. The next try came 65 s later.
  In the other case a link changed forwarders after a new address, and its healthy end was called silent 3 s later. A trial run on another seed had shown that too.

`forwarded` kept P402 narrowly: 0.604 of its speed with a hop cut both ways, for 0.6. Its later two shares, 0.84 and 0.99, are of baselines that were a fifth lower than the first.

### Afterwards

These runs were not the auditor's, and change no verdict. They had the same seed, on a host that was otherwise nearly idle, to tell the product's part in a miss from the host's.

- `speed` gave 2.56 on `lan` with four cores, and 2.62 with eight. On `harbourline` it gave 3.4 both times. So the 0.59 came with the overloaded host, by a way that was not traced.
- `gateways`, on eight cores, broke nothing. Its gaps for a stage killed with a member of etcd were 1.6, 1.7 and 1.5 s. A second copy did not start, since another run held its port.

## Five verdicts that were overruled

In `replacements` the judge called P1, P3, P14, P25 and P111 broken, for two of 326 requests. Both rightly ended with `invalid_output`, and both came from the second model, whose fingerprint they carried.
The judge decides which of two models answered by what the client was sent (`is_part_of`). It failed to for these, and compared them with the first model.

| request | why the judge erred | what the auditor checked |
|---|---|---|
| 146, a streamed forced call | Nothing is streamed before such an error, so it fitted both models, and the judge took the first. | Its error's `committed` equals the second model's on an idle, unsplit server, but for the id. |
| 295, with two choices, not streamed | One invalid choice ends the other wherever it has got to. That one had 16 tokens, and the idle server's 13. The judge allows for this elsewhere, but not when it chooses the model. | Shared tokens and log-probabilities are equal. Each choice was also asked for alone, by its seed, on an idle server of the second model: all 16 and all 11 tokens matched. |

The judge was not changed, so it can raise these false alarms again. This check had no second reader.

## Runs

| scenario | seed | requests | complete | refused | hung up | errors | resumed | tokens | faults | cores busy |
|---|---|---|---|---|---|---|---|---|---|---|
| dial-out | 36468 | 328 | 295 | 0 | 22 | 11 | 0 | 44,619 | 5 | 77% |
| clocks | 36468 | 273 | 252 | 0 | 10 | 11 | 0 | 38,708 | 10 | 82% |
| lost-gateways | 36468 | 419 | 365 | 0 | 38 | 16 | 35 | 55,422 | 3 | 89% |
| resumes | 36468 | 24 | 19 | 0 | 0 | 5 | 0 | 959 | 0 | 60% |
| slow-syncs | 36468 | 47 | 47 | 0 | 0 | 0 | 0 | 9,805 | 2 | 93% |
| forwarded | 36468 | 1,062 | 1,049 | 0 | 11 | 2 | 0 | 470,414 | 3 | 65% |
| hybrid | 36468 | 37 | 33 | 0 | 2 | 2 | 0 | 5,620 | 14 | 88% |
| shrinks | 36468 | 1,016 | 1,001 | 0 | 10 | 5 | 0 | 448,738 | 4 | 64% |
| usage | 36468 | 245 | 224 | 0 | 16 | 5 | 58 | 32,757 | 7 | 88% |
| preempt | 36468 | 146 | 145 | 0 | 1 | 0 | 0 | 69,499 | 2 | 87% |
| shedding | 36468 | 8,782 | 4,537 | 4,245 | 0 | 0 | 0 | 361,817 | 1 | 73% |
| disks | 36468 | 144 | 124 | 0 | 15 | 5 | 22 | 20,538 | 6 | 88% |
| trained | 36468 | 72 | 70 | 0 | 0 | 2 | 10 | 5,834 | 3 | 36% |
| keys | 36468 | 263 | 232 | 0 | 15 | 16 | 52 | 35,373 | 9 | 86% |
| random | 36468 | 128 | 114 | 0 | 10 | 4 | 21 | 16,777 | 30 | 88% |
| restart | 36468 | 35 | 35 | 0 | 0 | 0 | 4 | 824 | 5 | 60% |
| replacements | 36468 | 326 | 288 | 0 | 20 | 18 | 0 | 38,373 | 4 | 94% |
| stages | 36468 | 546 | 474 | 0 | 49 | 23 | 0 | 71,897 | 12 | 71% |
| gateways | 36468 | 327 | 286 | 4 | 26 | 23 | 99 | 40,760 | 16 | 80% |
| from-04 | 36468 | 40 | 35 | 0 | 4 | 1 | 1 | 5,616 | 6 | 79% |
| hang-ups | 36468 | 24 | 23 | 0 | 0 | 1 | 24 | 1,495 | 0 | 58% |
| long-queue | 36468 | 66 | 66 | 0 | 0 | 0 | 0 | 66 | 1 | 47% |
| api | 36468 | 1,008 | 1,008 | 0 | 0 | 0 | 0 | 24,244 | 0 | 46% |
| choices | 36468 | 18 | 18 | 0 | 0 | 0 | 0 | 720 | 0 | 74% |
| speed | 36468 | 400 | 400 | 0 | 0 | 0 | 0 | 60,000 | 0 | 76% |

Not run, for lack of time: `stages-300`, `no-spare`, `rings`, `streak`, `fronts`, `lone-front`, `smaller-spare`, `conversations`, `twins`, `twins-300`, `windowed`, `trials`, `cities`, `cities-single`, `cities-brief`, `restart-smollm2`, `unequal`, `key-files`, `from-03`, `reboots`, `two-gateways`, `seven-gateways`, `old-etcd`, `changed-disks`, `settings`, `rolling`, `weights`, `limits`, `large-request`, `grammars`, `flood`, `flood-kill`, `flood-cold`, `flood-twins`.

## Each promise

[The list](../../tools/audit/PROMISES.md) has each one's words. *Kept* means that every check passed in the scenarios that ran. *In part* means that the list says so, or that one of its scenarios did not run.
Neither overrules the [known issues](../../docs/known-issues.md), which have misses of P5, P50, P68, P90, P105, P116 and others, under loads that did not run here.

| about | kept | kept, but checked only in part | broken | not checked |
|---|---|---|---|---|
| The brief | P1 to P4 |  | P5 |  |
| Robustness and set-up | P7, P11 | P8, P9 | P6, P10 | P12 |
| Exact output | P13, P15, P18 | P14, P16, P17, P19, P20, P109, P407 |  | P21 to P24, P400 |
| The API | P27, P30, P33 to P36, P40 | P25, P29, P31, P32, P37, P39, P110 | P26, P28 | P38, P112 |
| Losing a stage, without twins | P44, P49 | P43 | P41, P42, P401 | P45 to P48 |
| Twins |  |  |  | P50 to P60 |
| Stored pages | P67 | P61 to P63 |  | P64 to P66 |
| Overload |  | P77, P405 | P76 | P68 to P75 |
| Machines, keys and trust | P79, P84, P88, P94 | P78, P80 to P83, P85, P90 to P93, P111, P115 |  | P86, P87, P89, P95 |
| Tenants |  | P113, P406 | P117 | P114, P116 |
| Hostile callers and bad hardware |  | P98 |  | P96, P97, P99 |
| The network | P404 | P100, P402 | P403 | P101, P408 |
| Sizes, speeds and tools |  |  |  | P102 to P108, P118, P409 |

## What the list lacks

The list was read against the brief and the manual. It has all of the brief's promises, and the six in the guarantees. These statements have no row of their own:

- The brief's mechanisms: that a window's depth follows what is accepted, and that reject storms and batch starvation are avoided. Only their effects are promised, in P1 and P5.
- No stream ends `stalled` while its ring recomputes, and every wait ends within 12 minutes.
- A pause of up to 3 s never splits a ring. `shrinks` only times its gap.
- No reboot or restored disk undoes `relay config set` or `relay model`. `changed-disks` checks a setting under P8, whose words leave settings out.
- The steps to back up and restore, the repair of damaged accounts, and that `relay drain` and `relay remove` save usage first.
- Two harmful requests bar their tenant; `priority`; `--min-stream-speed`.

## The audit's own changes

The auditor read the changes to `tools/audit` since `f3fcc067` as their second reader. No bound was loosened.

- `resumes` is stricter, and the product misses it.
- `shrinks` is easier than its first form, which failed with gaps of 24.6 and 24.2 s. Its faults no longer meet another's recomputing, and its clients wait 260 s, not 180. So it says nothing of faults that overlap.
- `shedding` is sound, but its load was found by trial, and it is not realistic: the front is stopped for six sevenths of the time.
- The other new scenarios hold their promises' own bounds. `trained` and `lost-gateways` time nothing.

The judge's selftest ran on the records of `from-04`, `keys`, `usage` and `gateways`. It caught 36 planted lies, had no place for 23, and missed two against P28.
Those two were planted in a stream whose gateway was being upgraded, which the judge excuses. Planted in `stages`, both were caught.

## What it could not see

- It ran on one machine, and power cuts were SIGKILL, so no unsynced write was lost.
- Both sources of the true tokens are Relay's own code, so a wrong kernel or template would not show.
- `trained` has VNNI and AVX2 only. `clocks` does not shift etcd's clock. No cluster had cells.
- No flood ran, and twins ran only in `random`, `hybrid` and `preempt`, which time nothing.
- Most scenarios keep 120 streams or fewer in flight, and one seed is few.
- It does not cover later commits.
