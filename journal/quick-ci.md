# Quick CI


**[A later entry](steady-ci.md) runs the real clusters by themselves.**
The tests run in lanes, on every core. Those that no real timer can fail run at the lowest priority, in the time that
clusters leave. No test was dropped, and no limit, workload or seed changed. The code is `tests/support/lanes.py`.

## The problem

CI took 27 minutes on 32 cores, and `make test` took 21 on two. One test process ran for each four cores, since some tests
start a dozen processes and fail if those starve. But most of the time is the simulator's, which uses one core. This is one run
of all 4,715 tests, in 18 processes on a busy machine:

| folder | simulator | agent | gateway | testbed | model | the rest | all |
|---|---|---|---|---|---|---|---|
| seconds | 5,125 | 1,669 | 898 | 786 | 431 | 628 | 9,537 |

That is 20 minutes in 8 processes, and 5 in 32. About 3,300 s are tests of real processes, which mostly wait.

## The choice

| option | why not, or why |
|---|---|
| More processes, all alike | The 18 took 10:52. A cluster then competes with the simulator on equal terms, and two cores still get one process. |
| Two runs of pytest in turn | Cores idle while clusters wait. On two cores it is 3,300 s and then half of 6,200, or 107 minutes. |
| Two runs side by side | Two reports, and an error from whichever is given no test. Neither can take over the other's cores. |
| **One run, with lanes** | Two processes in five cores take the clusters first. All take the quick tests, and then lower their priority for the untimed ones. |

A process cannot raise its priority again without root, so the order of the lanes is fixed. A test is untimed only if it says so, or is the
simulator's: a forgotten mark costs time, and never a false failure. We first counted all of `tests/model/` as untimed, but the Hub's tests have real timeouts.

A file's tests stay together in batches of about 10 s, since xdist would make a module's fixtures in every process. The slowest batches go first,
because the longest test takes 149 s. Their times are in `tests/support/durations.json`, which only orders them.

## What each change gained

All of this was on a shared machine, where the same test's time varies by a third.

| change | before | after |
|---|---|---|
| Lanes: processes on 2, 8 and 32 cores | 1, 2 and 8 | 3, 9 and 33 |
| Lanes alone: the old quick tests, which take 920 to 1,030 s in all, on 8 cores | About 8 minutes, by division | 2:16 |
| Quick tests of over 3.5 s made `long`, on two cores | About 8 minutes, by division | 4:44 |
| Then those of over 2.5 s, which are 120 s more | 4:44 | About 3:45, by subtraction |
| Set-up on 8 cores: kernels compile while the tools install, and bytecode compiles on every core | 173 s | 85 s |
| Relay's own bytecode is cached even under `PYTHONDONTWRITEBYTECODE`: processor time to import a gateway | 3.9 s | 3.2 s |
| and a worker | 2.9 s | 2.5 s |
| The linters, the wheel and Chromium's installation run beside the other steps, from 8 cores up | In turn | Not timed alone |

From a fresh clone on 8 cores, `.ci/run` passed in 26:01: 1:52 of set-up, 2:01 of `make test` beside the linters and the wheel, and 22:06 of `make test-long`.
It took 10,490 s of processor time, so its cores were 84% busy, and no test of real processes failed. The machine's load reached 90 meanwhile.

These two are estimates from that run. On 32 cores it should take 9 to 11 minutes: 1.5 of set-up, 1 of quick tests, and 6 to 8 of long ones.
The longest test may set that, since it took 434 s at the lowest priority. On two cores the processor time alone is 87 minutes, so expect 90 to 105.

Measured afterwards, at `00db5c54`, with 1,300 more tests: a fresh clone's `.ci/run` passed in **10:04** on 32 cores, and `make test` took **4:37** on two, once set up.
All of CI was not run on two cores.

## What did not help

- **The simulator has no hot spot,** as [before](simulating-real-nodes.md). Over eight files of its tests the kernels took 8%, and no other function over 2.1%.
- **The garbage collector.** With PyTorch loaded we expected long passes. A higher threshold and `gc.freeze` saved 2 s of collecting the tests, and under 2% of a run in two cases of three. We left it.
- **Collection** takes 13 s in each process, mostly importing `transformers`, PyTorch and the two SDKs. That is paid side by side, once.
- **The planted bugs** are the longest tests, since each tries seeds in order until one fails. Naming the seed would tie them to the scheduling.

## Expected failures that hung on a seed

Three tests had to fail on given seeds, for T10, T11 and F9, so a harmless change of scheduling could fail CI. They are now figures of
`python -m tests.known_issues.benchmark`, with the same seeds and bounds: 0.025 for 0.01, 1 for 0, and 1.34 for 1.25.

## A false failure

The first run failed one test, which sends `relay up` a SIGHUP and waits for it to end. It fits a run under `nohup`, where a process and its children
ignore that signal. A script's `&` does the same to SIGINT, so `.ci/run` keeps the tests in the foreground.

## When it had grown to 31 to 34 minutes

**CI is bound by processor time, so only less work shortens it.** The changes below should save a fifth of the long lane.
That is an estimate from samples on five cores of a busy Xeon Ice Lake. The whole was not timed for this entry.

With 10,350 tests, the set-up took 4 minutes, the quick lane 2.5 and the long lane 25.5, which is 49,000 core-seconds.

| bound | estimate | from |
|---|---|---|
| The untimed lane's processor time | 18,000 s | 120 of its 2,300 shorter tests, and the seeds' own times |
| The cluster lane's | 8,000 to 15,000 s | 56 of its 1,130 tests, and 10 of its slowest, which take 1.5 cores each |
| Both, over 32 cores | 14 to 17 minutes | A simulated run takes about 1.4 times as long on a busy machine, which would make it 20 to 24 |
| The cluster lane over its 12 processes | 12 minutes | The same 56 |
| The longest test | 10 minutes | Its 627 s were at the lowest priority |

The slowest tests are not as expensive as they look. Ten hybrid seeds took 398 s in CI and need 100 s of processor time: they start first, beside the busiest clusters.

| change | before | after |
|---|---|---|
| Tiles are kept on disk: processor time to import and warm a worker, twice each in turn | 4.8 and 4.4 s | 2.8 and 2.6 s |
| and the first case of `test_layers_of_mixed_types_have_the_specified_bits` for a processor, in each test process | 13 to 23 s | Under 1 s, once any process has compiled them |
| A simulated disk keeps its size, where each write added up its files: fair shares with prompts of 2,100 tokens | 127 s | 29 s |
| The wheel, the linters and a first collection run while the kernels compile | They loaded the tests. A first collection takes 36 s in each process | Mostly in idle time. Later collections take 21 s |
| The durations of 100 more tests are listed or corrected | | Not timed |

A tile's file is named for its key, its processor, LLVM's version and a digest of the sources that it is made from. A key that left out one of a tile's parameters
would load the wrong code. AMX's tiles hold an address, so they are not kept.

What did not help, or was left:

- **Another interpreter.** Debian's and conda-forge's optimised builds ran a small loop up to twice as fast, and the simulator no faster. Nor did huge pages.
- **The garbage collector** is still 2% of the simulator's tests.
- **Other hot spots.** Profiles of about 200 tests showed only the disk's. Numba's dispatch of `forward` takes 40 µs a call, and going round it would give up its check of types.
- **The kernels' compiling** takes 160 s on one core. Half is LLVM optimising the same code again in `_finish_layer`, `_advance`, `_advance_slices` and `forward`, each of which needs the last.
- **A marker to keep a fixture's cases in one process** would have saved 115 s in all.

### A run was not a function of its seed

Comparing interpreters gave different digests for one seed. A worker wrote to its coordinators in the order of a set of strings, so a run in which it had dialled several
depended on the hash seed. That is fixed, and has a test. In case another such set remains, `make` fixes the hash seed of the tests' own processes.

### Two tests that failed by chance

**`relay up` died of SIGSEGV as it exited.** The emulator's event loop ran on a daemon thread that nobody ended, and woke every 0.1 s. Python takes about 50 ms to finalize.
If uvloop woke after that and before the process had gone, it asked for an interpreter that no longer existed. A preloaded library that slept 0.25 s at exit
made it crash in two runs of two, and in none of two once the thread was joined.

**A lost stage seemed to concern no stream,** in `tools scale`. Our first guess was that the hollow hosts were signalled too far apart, but a second between them changed nothing.
Stopping one host for a second did show it: a spare took over a first stage, and the run then looked for that ring's streams on the machine that it had chosen earlier.
It now asks the hosts for their rings at the moment of the loss.

**The fuzzing of `/completion` timed out,** in a later run. The other routes' bodies are limited to two tokens, and this one's were not. By default it writes until the context is full,
so single requests could write about 8,000 tokens, against a limit of 120 s on busy cores. The test took about 300 s, and the other routes' under 20. It is now limited as they are,
and another test fills the context from a long prompt. The fuzzing also drew a request with a schema and no seed, which got the documented 500, `invalid_output`, by chance. That one code is now allowed.
