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
