# The audit of 0.5's restated promises, up to `4da9a81c`

**Nine promises broke in at least one run, 58 were kept, and 45 were not checked.** Four still broke in their last run: P35, P50, P68 and P75. One was mended, and four broke only on full cores.
No token was wrong, missing or repeated. No stream ended silently, no key was lost or came back, and no node logged a traceback.

## Runs

18 of the 33 scenarios of [the audit](../../tools/audit/README.md) ran, in 22 runs: 12,512 requests, 1,011,808 tokens, 143 faults, and 169 errors, each with its prefix. The seed was 201.
**The machine was not quiet.** Two or three scenarios ran at once, most on three to six cores where eight are asked for, and they shared some. No one commit had them all.

| commit | scenarios |
|---|---|
| `a337404f` | `api`, `no-spare` |
| `626bf0ee` | `conversations` |
| `c7c98531` | `stages-300` |
| `d828b630` | `rings`, `stages`, `gateways` |
| `a2213b3d` | `keys`, `fronts` |
| `32946170` | `flood-kill` |
| `82c3a2a5` | `cities-single` |
| `f609284b` | `cities-single` with seed 102, `from-04`, `restart` |
| `50592f37` | `flood-cold`, `hybrid`, `windowed`, `twins-300`; `conversations` again, on more cores |
| `3b665543` | `random`; `stages` again, after a fix |
| `4da9a81c` | `flood-cold` again, on quiet cores |

A first run of `fronts` sent no requests, by the scenario's own mistake, and is not counted.

## Broken

| promise | scenario | saw | bound | cores busy | then |
|---|---|---|---|---|---|
| P35 | `gateways` | A new request got a 200 half a second after SIGTERM | a 503 | | That is `--shutdown-delay-s`, and is meant. After it came a 503. The promise was not restated. |
| P50 | `twins-300` | 1.57 s for a cut, 1.006 for a pause | 1.0 | 95%, 89% | [T3](../bugs/t3-hedges-in-waves.md). Not repeated. |
| P68 | `flood-kill`, `flood-cold` | 497 and 501 output tokens a second; 336 on full cores | 691 | 78%, 51% | See below. |
| P75 | `flood-cold`, twice | First tokens after 60.9 and 65.4 s | 31.4, 61.5 | 99%, 51% | A request waits in the queue, and then through the stall. The promise allows only the stall. |
| P42 | `stages` | 4.08 s, and then two stages with no partner for 28 s | 2.5 | 69% | [T40](../bugs/t40-partner-passed-over.md), mended. The same faults then cost at most 2.16 s. |
| P74 | `flood-cold` | 54.3 s | 31.4 | 99% | **The metric showed 20.3 s of work, where the clients' records had 40.5.** The cause was not traced. On quiet cores it showed 43.4 for 45.0, and the gap was 58.3 s for 61.5. |
| P69, P71 | `flood-cold` | A 429 after 11.08 s; 15 requests of backlogged tenants refused late or served | 11; 1 | 99% | Kept in both other floods. |
| P112 | `conversations` | 4 of 15 computed 3.0 to 5.9 times their new tokens | 1.2 | 100% of three | Five turns went cold to another ring, and three went back. On six cores the worst was 1.04. |

**P68 does not say which tokens count, or from when.** The audit counts output from the first refusal to the fault, 50 s in, and the ring is filling for most of that:
by spans of 10 s it made 100, 302, 485, 654 and 803 a second. With prompts' tokens it ran at 0.97 to 1.04 of its capacity. The check was left as it was written before the run.

## Kept

- A stage lost under 300 streams cost 2.09 and 1.97 s, for 2.5. One lost in a flood cost 3.41 s, for 3.5.
- With a lost city the first stream was back within 1.6 s, also with seed 102, which had broken P41. Stages went home in 12 to 15 s under load, with gaps under 1 s.
- P110: none of 174 requests failed through a front, while its core was killed and paused, and lost its machine and its city.

## The judge's own test

It caught 44 of 47 lies. P109's three had no place, since `trials` did not run. Given the record of `gateways`, which is not among those it asks for, it missed a silence: the lie is planted after the first kill, which there excuses a gateway.

## Fault tests that had changed since `7e9898e3`

| change | verdict |
|---|---|
| A first token after a cold loss was allowed 15 s more than the stall, after it had taken 29 s | Restored to 27 s, or the stall's bound if longer. It failed, and passes since [T30](../bugs/t30-cold-recovery-passes-its-bound.md) was mended. |
| Two floods of strangers became one weaker test | Restored. They failed, and [T31](../bugs/t31-a-flood-of-strangers.md) has since been mended. |
| T10's helper allowed a 429 however late | Late 429s are restated, but not past the bound. That is asserted again, and passes. |
| Two resumes by tokens alone came to expect a 400 | Restored, and failing: [H75](../bugs/h75-resume-needs-a-fingerprint.md). |
| A drained stream's tokens were compared without their order | Restored, and passes. |
| Tests of the limit for recovery, and of an early 200, were deleted | The restated P28 and P74 cover that. |

## Afterwards, at `48be541`

With seed 202 and eight quiet cores each, twelve scenarios ran on one commit: `trials`, `stages-300`, `conversations`, `disks`, `old-etcd`, `key-files`, `preempt`, `unequal`, `large-request`, `twins`, `fronts` and `from-03`.
One of the code's authors ran them, with the judge unchanged. No token was wrong, and no key was lost. Eleven broke nothing, and `stages-300`'s gaps were 1.83 and 1.75 s.
In `trials` one harmless request ended as `harmful`, which broke P4, P26 and P98 ([H85](../bugs/h85-tokens-on-trial-taken-for-harm.md)). After the fix, at `82b73e8`, one run with that seed broke nothing.
