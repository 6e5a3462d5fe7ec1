# The audit at `9ab60eb1`

**Five promises broke, 77 were kept, and 28 were not checked.** P28, P68 and P76 were known. P6 broke once, by an old race that was fixed during the audit. P41 missed its time once, and is not fixed.
No token, text, log-probability or tool call was wrong, missing or repeated. No stream ended silently, and no key was lost or came back. P109 and P115, which are new, were kept, as were P80 and P82 in their new words.

P50 and P72 broke in [the last audit](8fe7f30.md) and not in this one. Nothing was done for them, so that is no evidence of a fix.

## Runs

30 of [the audit](../../tools/audit/README.md)'s 31 scenarios ran with seed 101, in 34 runs, each on eight cores. `restart-smollm2` did not, for want of its GGUF file.
There were 25,187 requests, 1,808,823 tokens, 204 faults, and 321 errors, each with its prefix. 8,835 of the requests were refused, all in floods. No bound was changed, and no missed time was repeated.

**The code was still changing, so no one commit had the whole audit.** Later commits are not covered. Speculation was reorganised just before `9ab60eb1`, so only the last row ran on that.

| source of | scenarios |
|---|---|
| `12dfc55c` | `api`, `grammars`, `stages`, `no-spare`, `twins`, `gateways`, `hybrid`, `windowed`, `random`, `preempt`, `restart`, `cities` |
| `603dfc1a` | `trials` |
| `29e88ec2` | `grammars` with schemas added, `stages-300`, `twins-300`, the four floods, `rings`, `cities-single`, `large-request` |
| `47a44c40` | `gateways` after its fix, `keys`, `disks`, `key-files`, `from-04` |
| `9ab60eb1` | `trials` and `api` again, `speed`, `from-03`, `old-etcd`, `unequal` |

Two scenarios ran at once, and other work ran on other cores. At times a build, the linters or the judge ran on a scenario's own cores, at the lowest priority.
A first `speed` and a first `from-03` were stopped as they began, to move to a newer commit.

## Broken

| promise | scenario | saw | bound | at `8fe7f30` |
|---|---|---|---|---|
| P6 | `gateways` | SIGINT to one gateway **ended the whole of `relay up`** | it becomes whole | kept |
| P28 | `no-spare` | One request that was not streamed got no byte for **32 s** | a 200 at 27.5 s | two, and seven |
| P41 | `cities-single` | When a city heard nothing, the first stream was back after **3.65 s**, with the cores 29% busy | 3 | kept |
| P68 | `flood` | **4.26** completions a second at twice the capacity, and 5.48 at four times | 5.1 | 4.17, 4.14 |
| P76 | `flood` | **One** of the quiet tenant's 26 requests was refused | none | one |

- **P6** is [H56](../bugs/h56-reset-ends-the-agent.md). The gateway reset its agent's poll of `/health` just as the connection opened. Under uvloop, httpx then raises an `AttributeError`, which ended the agent.
  Against a server that resets every connection, that came 143 times in 1,000, and never under asyncio's own loop. The poll was the same in 0.4.0. With the fix the scenario broke nothing, but one run says little of a race: the bug's own test does.
- **P41** has no test. The deaf stage reported both its neighbours as silent after 0.8 s. They reported it only after 2.2 and 3.1 s, and the new plan came at 3.15 s. Probably they went on hearing it for a while.
  The planner's rules have not changed since 0.4.0, but the scenario was not run on that. The same run's other two faults took 1.8 and 1.6 s.
- **P28, P68 and P76** are probably [T18](../bugs/t18-whole-replies-are-silent.md), [T4](../bugs/t4-stage-lost-in-a-flood.md) and [T11](../bugs/t11-quiet-tenant-refused.md), as before.

P69 is judged only until a fault. After one, 33 of the 517 accepted requests ended with `full` in `flood-kill`, 7 of 387 in `flood-cold`, and 15 of 1,280 in `flood-twins`. P42 took up to 11.0 s of its 12 at 300 streams.

## How P109 is checked

The toy writes no JSON, so a free answer that is valid had to be brought about. `resume` opens a list, an object or a string for it, and `logit_bias` leaves it a dozen characters. Of 1,500 such answers, 479 were documents:
100 had an exponent, 61 an escape, and 104 were objects. **The schema is made from the answer,** as tight as it can be and with its keys in the other order. So `3e1` must pass where only 30 is valid, and can do so only by a trial.

In the first run 519 requests asked for 207 of those documents again, through 15 faults of stages and gateways. 164 were not streamed, 228 had log-probabilities, 126 had a stop string, and 9 were resumed from within an exponent. Each had to have the free answer's very characters.
Another 562 were lured into numbers that their schema forbids, and were compared with an idle server. In 52 of 300 such answers a trial was seen to be dropped, since they part from the free answer at an `e`.

A trial that passes gives the right answer even if it is sent early. So the judge also demands that no chunk ends within an exponent. It cannot see that for keys or escapes, and it compares no free tool call.

## The tests since 0.4.0

The auditor compared each top-level definition under `tests/` with that of 0.4.0, and read the changes to `tools/`. Five checks had been lost or loosened, and were restored. All pass.

- The test that strangers cannot use up a node's descriptors had been deleted, in a commit about keys.
- The simulator excused any answer under a schema that was cut within 64 tokens of `max_tokens`, whatever room there was. Now only the cache and the model's context excuse one.
- `tools/histories.py` took Relay's word for which keys a command had named, so it would have missed one that revoked too many or imported too few.
- A costly schema ended its stream alone only in tests of llguidance, which no longer follows schemas. The recognizer now has that test, and `grammars` attacks it too.
- `keys` harmed a gateway's files only while it ran, and so might have mended them before the power cut. They are now harmed while it is off too, as the old scenario's were.

T10, T11 and F9 have the same seeds and bounds in `tests/known_issues/benchmark.py`, but no test fails or passes with them. The other changes follow documented ones.
Three expected failures, two of W1 and one of W39, became tests of a stated limit: the behaviour is the same. One test is weaker, and was left so: a forced call may now spell a special token out, where it had to use the token.

**The judge caught all 44 planted lies.** Three are of P109.

## Not checked

- P12, P20 to P24, P38, P45, P57, P59, P60, P64 to P66, P86, P87, P89, P90, P95, P99, and P101 to P108.
- Many of the kept only in part, as [the list](../../tools/audit/PROMISES.md) says. No trained model ran but the toy.
- A power cut here loses no unsynced write, and both sources of the true tokens are Relay's own code.

## After the last fixes

Seven scenarios ran again at `00db5c54`, with seed 102: `trials`, `grammars`, `keys`, `api`, `disks`, `stages` and `cities-single`. They had 5,283 requests and 321,779 tokens.
No token that was compared was wrong, and no key was lost. In `stages`, 339 of 656 requests were not compared, since two comparison servers found their ports in use.

**P41 broke again,** with 3.47 s for a city that heard nothing. Version 0.4.0, with the same seed and scenario, took 3.35 s. So the miss is older than this version, and can be repeated.
