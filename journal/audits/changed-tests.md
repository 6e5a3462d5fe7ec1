# The tests that changed between `df50ad1e` and `e9da7ac5`

Someone who wrote none of them read each change to an existing test, oracle or workload. The audit's checks were read, and not run.

## Weaker than before

| test | verdict |
|---|---|
| `"delete"` under an `enum` with `"delete_all"` | It passed for a while, and is now an expected failure of W422. The fix of H593 brought that wrong value back, as in 0.5. |
| Random runs, "every page to be free" | After seed 640023 failed, the run first waits up to 30 s for abandoned suspects. [The rule](../safety.md#requests-that-kill-a-stage) lets those run on. A leak still fails, and a run with no such suspect has the same 10 s. That wait was later taken out, and the cause mended: [H750](../bugs/h750-abandoned-jobs-held-pages.md). |
| The audit's P35 | The check is strict for what `docs/api.md` says. P35's own words want a 503 at SIGTERM, and are frozen. So a pass means only "kept after `--shutdown-delay-s`". |
| `test_store`, hybrid at 770 tokens; the 0.7 s and niceness of `tools/scale` | As loose as at `df50ad1e`. The 800 tokens are the expected failure T450. |

## Tightened after this reading

| test | what it let pass |
|---|---|
| `test_operations.py` | Any command that was refused or dropped for no reason, since the oracle took the product's word for that |
| `test_replay.py` | Every answer ending at once as invalid. Now two of five may, and only past their half. |
| `test_old_specs.py` | A reset setting. Its "same command" also lacked a flag. |

## As strict, or following a stricter product

- **`test_models.py`:** a removal now outlasts a changed flag. The edit that it dropped is harmless now, and `test_kept_files.py` has its like.
- **`test_overload.py`, sent twice:** stricter than at `df50ad1e`. It allows just the error that P69 does.
- **`test_endless_names…`:** it never had a limit in time, so its 600 s loosen nothing.
- **`test_limits.py`, the first:** the same refusal, and now an exact count of those admitted.
- **`test_late_addresses.py`:** one more condition.
- **The patterns' oracle:** the independent one remains, with one class respelled.
- **`minimum: 0` and the lenient schemas:** the earlier ones run beside them, in the simulator and the audit. Their dead ends are the unsplit model's, so those runs cannot tell a false one.
- **The floor:** each case that left the benchmark or an expected failure is an ordinary test, with the same bound.
- **The rest** follow renamed calls or new fields, or demand an error where a value was altered.

## Fixes that were taken out

Each test failed, for the right reason, without its fix: H305, W305, W367, T354, H353, H472, H328, H330, S378, H373 to H375, S461, L462, H463 and T357. That was 29 parts, one at a time.
Three parts had no test that could fail, and now have: the steward's hearing of bad copies (H305), and nginx's timeout and `OOMPolicy` (H330). The last only reads the unit.

## Races

One was in the product: [H650](../bugs/h650-new-accounts-were-locked.md). The others were found by reading, and never seen to fail:

- `test_fronts.py` and `test_tenants.py` did not wait for a core that they had killed for the next test.
- `test_commands.py` added a model before its spare had surely registered.
- `test_keeping_usage.py` could cut the power before a first token.
- `test_company.py` gave up its ports between two starts.
- `test_damaged_accounts.py` did not wait for a notice.
- `power_off` could ask for the state of a process that had just gone.

## From `721317df` on

Another independent reader went through the changes up to `56561a41`. The last two rows were read by a developer who did not write them.

| test | verdict |
|---|---|
| Valid documents in `test_grammars.py` | Its schemas bound numbers again, so some answers are dead ends, which must be the unsplit model's. Over 40 must be valid, of 60 and not 50, and 0.8 of those with no dead end. Accepted. |
| The failover under a schema | Every stream could be dead before the crash. Now three must be open. |
| T566 | Its limit had become 20 s. It is 15 s again. |
| H593 | Its case became easier, since its `"bug"` for `"bug report"` is what P124 forbids. |
| H300, H541, H544 | Each expected failure was replaced by a test with more real parts. Accepted. |
| H353, H549 | Their new tests leave memory writable. The old cases are back, as expected failures. |
| A cancel that gives back the only ring | It gained a front whose agent hangs, so that the worker still begins to drain. The same assertions. Accepted. |

## From `c4d35e59` on

Someone who did not write them read these changes.

| test | change | verdict |
|---|---|---|
| The two fault tests of calls, in `test_dialects.py` | They find their place in a call by counting chunks, since arguments no longer stream ([W932](../bugs/w932-cut-call-is-repaired-and-run.md)). | As strict |
| A test of pacing under a lowered limit | One case asserted W1030 itself, and was replaced. | As strict |
| The expected failures of T901, H546 and T306 | The first and last failed for the wrong reason. H546's seed now passes, and another is marked. | As strict |
| Two tests of a helper's processor time | Their deadline by the clock is out of reach (D971). | As strict |
| A slip after an object's last member | It lost its case of a comment, which now fails the request ([W1080](../bugs/w1080-other-slips-change-values.md)). | **Looser,** so that no member is dropped in silence |

## The accounts of 0.7

Someone who did not write them read these changes, up to `a421dcc6`. Of `test_billing.py`'s deleted tests, only the names were read.

| test | change | verdict |
|---|---|---|
| Resumes and retries that count once, in `test_billing.py` and `test_tenants.py`; the audit's bills | Each request is billed by itself. The audit now holds an error to exactly its prefix. | The promise changed. As strict |
| A gateway that loses power or its disk, in `test_tenants.py` | The cut stream has bounds, from what was billed before to what its client had, since no resume completes it. The rest is exact. | Follows from that promise |
| Carried streams that pass any limit | The limit is 700, since one of 1 now refuses the request. | Accepted |
| A core has a stream's line before its client has a token | Deleted. Only the matching of resumes needed it. | Accepted |
| Closing days, going back, and running beside 0.5 | Deleted with their code. Old books are compared with 0.6's totals in `tests/migrations`. | Accepted |
| Another's book is passed on later | Replaced by tests of couriers and holders. | Accepted |
| `test_large_books.py` | Its two bounds on memory are gone, though old lines are still matched after an upgrade. | **Looser,** in memory only |
| A gateway that cannot be asked to stop | It now answers and does not stop, since no gateway lacks that call. | As strict |

## From `f3fcc067` on

Someone who did not write them read these changes, and the last two rows' from before. The audit's checks and `wan_faults.py` were read, and not run.

| test | change | verdict |
|---|---|---|
| `tests/scale/test_whole_runs.py` | The stage to lose is chosen at the loss, from the busiest ring. It need no longer leave a bystander. | As strict for wrong and cut streams, and the loss is surer to hit. **Looser** in that one check of the tool, which a unit test now makes |
| The 20 s of a busy ring with no spare | Its case of lost power now has 1,200 µs a row, not 1,600. That one passed before, and is an expected failure of [T2140](../bugs/t2140-recomputing-overruns-the-gap.md). | **The product got slower there,** by 2 s, to mend T2141. The miss is recorded at the same bound. Nothing that passes limits how far it grows. |
| `tests/control/test_resizing.py` | Its waits of 6 and 1 s are 3 s. | It follows the new rule, as exactly as before |
| A pause of 3 s | It was an expected failure, and now also allows no split. | Stricter |
| `test_starved_workers.py`, `test_unequal_twins.py` | Their workloads moved to shared modules, unchanged. Their bounds are still the raised ones, 60 s and 3 s. | Still **looser** than at first. The first bounds are expected failures: [T2210](../bugs/t2210-starved-workers-leave-long-gaps.md) and [T2230](../bugs/t2230-an-exchange-overruns-its-gap.md). |
| `plant` in `test_seeds.py` | It copies no unfinished file of a cache. | As strict |
| The simulated disk's `restore` | It keeps a running size. Its faults make the same draws. | As strict |
| The audit's `shrinks` | Since its first run, its clients wait 260 s for a whole request, not 180, and each fault waits for the last one's growing back. | The bound of 20 s on a gap is the same, and now covers growing back. **Easier** than its first form: no fault meets another's recomputing. |
| The audit's `resumes` | Tokens alone must join up under `truncate_prompt_tokens`, where a 400 was wanted. | Stricter. The product misses it ([H2260](../bugs/h2260-four-promises-gained-exceptions.md)). |
| The audit's `shedding` | It is new. Its front's share of a core was changed twice, from a half to a tenth to a seventh, and its victim is chosen earlier. | No bound moved, and a run that sheds nothing counts as untested. Accepted. |
| `replaces_next` in `test_changes.py` | A run always replaces the model until it has had its fault. | As strict. Each seed's run differs from what it was. |
| The baseline of `experiments/wan_faults.py` | Speed is over the mean of 45 s before the fault and 45 s after it, not 10 s before. | The limits are the same. **Looser** if a fault leaves the ring slow, since that lowers the baseline. It prints both figures: compare them. |

## Tightened after that reading

`test_whole_runs.py` needed its client to take a sample in the very second of the loss. A client that was held up then would have failed it.
