# A sound commit must pass CI

Real clusters now have the machine to themselves, a failed run says why, and three known races are gone. CI takes longer for it.

## The problem

CI refused four of thirteen submissions, each for one or two tests that fail only sometimes. Its output named the test, but the nodes' logs had been deleted,
so most causes were guessed.

## The work that was refused

It was recovered whole, and is the first commit after 0.7. Its fixes, its speed work and its shorter manual stay. Its features are patches in [`patches/`](patches).
[Its audit](audits/86e8e0c4.md) found 11 promises broken, which are these open bugs: T569 (P5, P6, P28, P42), T2320 (P10, P403), T2330 (P41, P42), T2140 (P401)
and H2260 (P26, P76, P117). A pause of 2 s that cost 13 is T2141, which that work went on to mend.

Its last failure in CI was `test_one_copy`, with `Directory not empty`: the race below.

## What changed

| change | why |
|---|---|
| `make test-long` runs the tests of real processes first, and only then the untimed ones | The lowest priority protects a cluster's turn on a core, but not the core's twin thread, its caches or the disk. |
| The wheel's test and the linters end before any other test begins | They ran at full priority, and the wheel's test compiles every kernel. |
| Each test process has its own cache of packed weights | A worker deletes files there that another test's worker may have as its only copy. |
| A failed run ends with the nodes' last lines, and then the assertion | CI shows only the end of the output. `local_cluster` copies its logs out when its block fails. |
| `test_one_copy` gives the joiner its own cache, and waits for the new worker's process id | It deleted a cache that the other machine was filling, and waited for an outage that could last 0.1 s. It also tested nothing once the other machine had refilled that cache. |
| Two tests wait for a process's last thread | A zombie keeps its locks until then (D623). |
| Ctrl-C is put off by 10 ms inside a lock's own methods | [H3200](bugs/h3200-ctrl-c-left-a-lock-held.md) |

## What we did not do

- **Pin each cluster to its own cores.** A cluster of seven gateways needs more than its share of 2.5 as it starts, and can now borrow them.
- **Give test clusters fewer threads.** That changes the workload of fault tests, for a gain that is a guess.
- **Hold back the untimed lane inside one run of pytest.** xdist starts a process's test only once it knows the next, so an idle process cannot wait.

## Every failure on the way

The first whole run, at `4ec4ce96`, shared its 32 cores with eight other jobs. The quick tests passed. Of 1,192 tests of real processes six failed, all begun while the load was about 190.

| test | what it met | cause |
|---|---|---|
| `test_keys_guard_every_route_but_health`, `test_every_option_is_exact_across_a_stage_kill` | A 503, and streams that ended `stalled` | Starved nodes: the logs show lapsed leases, and workers given up (T569, H3250) |
| `test_a_prompts_logprobs_are_those_that_its_tokens_had_as_output`, `test_a_reader_that_takes_nothing_holds_up_nobody_and_loses_nothing` | No answer in 120 s | The same. The ring made 4 tokens a second |
| `test_its_certificate_opens_nothing_of_workers_etcd_or_the_roster_even_once_renewed` | "etcd does not answer" | The same, by that message |
| `test_a_resume_is_billed_by_itself_as_its_usage_says` | The bills were right, but a line never joined its sum | Inferred: a false alarm moved a report to a second coordinator, after which a line stays by design. Its logs were lost |

None of these tests was changed. Two earlier failures of the quick tests were plain mistakes in new code: a missing `omit_defaults`, and an import of a deleted function.

The 2,486 untimed tests then ran at `7896f826`, and none failed.
