# The audit of pools, upgrades and tenants, up to `b7716885`

**Eleven promises broke in at least one run, 70 were kept, and 37 were not checked.** Three still broke in their last run: P35, P68 and P74. Four broke by bugs that were then fixed,
two only on full cores, and two by mistakes in the audit's new checks. One of the bugs let a new model continue an old one's answer.
Otherwise no token was wrong, missing or repeated. No stream ended silently, no key was lost or came back, and no tenant's usage was wrong.

## Runs

29 of the 39 scenarios of [the audit](../../tools/audit/README.md) ran, in 35 runs: 23,583 requests, 1,601,495 tokens, 230 faults, and 238 errors, each with its prefix.
7,697 requests were refused, nearly all by limits or in a flood. The seed was 301.
**The machine was not quiet.** On the first two commits, up to three scenarios shared six or seven cores. After that each had four or six, where eight are asked for. No one commit had them all.

| commit | scenarios |
|---|---|
| `111fea22` | `keys`, `key-files`, `disks`, `old-etcd`, `restart`, `fronts`, `from-03`, `from-04`, `usage`, `replacements` |
| `054cd64f` | `api`, `no-spare`, `gateways`, `settings`, `rolling`, `weights`, `limits` |
| `eb7ee2ea` | `trials`, `random`, `stages`; `gateways` again, on quieter cores |
| `dad05e38` | `hybrid`, `flood-kill`, `cities-single`, `conversations`, `twins`; `replacements`, `settings` and `weights` again, after fixes |
| `b7716885` | `stages-300`, `rings`, `preempt`, `unequal`; `replacements` and `usage` again, after fixes |

A first run of `weights` gave a flag that was out of range, did not start, and is not counted. The older scenarios needed no change for the new state folder or etcd's keys.

## Broken

| promise | scenario | saw | bound | then |
|---|---|---|---|---|
| P74 | `flood-kill` | A gap of 3.63 s, with the cores 51% busy | 3.5 | Not repeated or traced. The last audit saw 3.41. |
| P68 | `flood-kill` | 508 output tokens a second | 691 | As in [the last audit](4da9a81c.md). |
| P35 | `gateways`, twice | A 200 half a second after SIGTERM | a 503 | Likewise. |
| P111 | `replacements` | A `resume` of the old model's tokens, with no fingerprint, got a 200 from the new model | a 400 | [W170](../bugs/w170-resume-across-models.md), fixed. The next run kept it. |
| P6 | `replacements`, `settings` | After a power cut of all machines, the front exited for good | | [H170](../bugs/h170-front-exits-after-a-power-cut.md), fixed. Three later runs kept it. |
| P28, and so P6 | `weights` | After a core was killed, 47 queued requests were silent for too long, and 25 clients gave up at 37 s | 25 s | [T170](../bugs/t170-carried-request-waits-afresh.md), fixed. The next run kept it. |
| P10 | `gateways` | A traceback, for a request that came as a front ended | | [H171](../bugs/h171-request-as-a-front-ends.md), fixed. It is a race, and `gateways` did not run after the fix. |
| P41, P42 | `gateways` | 2.8 to 4.0 s, when a member of etcd died with a stage, on full cores | 2.5 | On quieter cores the same faults cost at most 1.70 s. |

## Two new checks were changed after they failed

Someone who did not write the changes reviewed their descriptions. The first runs still count above, against P90 and P114.

- `settings` allowed no refusal at all. But it kills a stage of a second model that has no spare, and P4 allows a 503 then. Three came. That model alone is now excused, for 20 s.
- `weights` measured reversed weights 45 s after the change, and found an error of 0.46. Weights hold only for new requests, and the queue took over a minute to clear.
  A first guess, that the tenant had piled up at two gateways, was wrong: all three showed the error. It now waits until the older requests have ended. The bound is the same.

## Kept

- P90 and P111: through nine replacements of a model, each with a fault, no request failed, and each reply was wholly that of the model which was due.
- P89: eight machines took a later build in turn, with no stream cut and no gap over 0.81 s.
- P113: 7,363 checks of a tenant's usage, most of them for a tenant with one request, through lost cores, cities, power and books.
- P114: weights of 4, 2 and 1 were served to within 0.11 of their ratios, through a lost stage and core too. No limit cut a stream.
- P116: a tenant never had more than its seven streams, and another got 1.11 times its tokens in 70 s.
- A stage lost under 300 streams cost 1.74 and 1.89 s, for 2.5.

**Cells were not audited,** since a second takes over 100 workers. Nor were more gateways than etcd's five seats, or a release with other arithmetic.
`twins-300` and `flood-cold`, which broke P50 and P75 last time, did not run.

The judge caught all 60 planted lies, of which 13 are new.

## Tests that had changed since `9c12f060`

| change | verdict |
|---|---|
| A gateway that differs from most now stands aside, where it exited. Its tests came to check only the vote. | A test that it serves nothing was added, and passes. |
| The simulator's check of plans came to look at one part of a fingerprint, so it passed any mix of models in `--changes` | It now also demands one fingerprint of a pool's stages. Four seeds were run, and pass. |
| `--stall-s` was raised in the test of a core with another fingerprint | That core is now outvoted until a lease lapses. The test is as strict. |
| The tests of a plan's `Asked`, and of the protocol in the fingerprint, were deleted | Those mechanisms are gone. The tests of pools and of rolling upgrades cover their purposes. |
| Two tests no longer expect a restart when a setting changes | The restated P90 covers that. |
