# Bills that are only added up

**Each request is billed by itself, for the `usage` that its client was told. Nothing is matched and no day is closed, so no guess and no clock can change a total.**
The price is that a client which resumes pays for its prompt again, mostly as cached tokens.

Figures are from one run each, on a busy Xeon Ice Lake at 2.8 GHz. For 5,000 requests of one tenant, a fifth of them hung up:

| | 0.6 | now |
|---|---|---|
| rows of usage | 5,119 | 1 |
| the file, without its records | 2,101 kB | 45 kB, as when empty |
| processor time for a total | 146 ms | under 1 ms |

## The problem

[0.6 billed an answer once](usage.md), through any resumes and retries. That meant guessing which earlier request each went on from, by hashes of its tokens. Five rounds of fixes left [W381](bugs/w381-an-abandoned-twin-is-not-billed.md) and [W382](bugs/w382-a-resumes-reading-is-not-billed.md): two histories with the same lines were owed different bills.
The guessing also needed a row for every request, and so a timer that closed old days. A fast clock closed today ([L1200](bugs/l1200-a-fast-clock-closed-today.md)), and on 56 gateways that timer coincided with the cluster's collapse.

## No day is closed

An open request has one line, for all its choices, which its front updates twice a second with three numbers. The front ends a request in two steps. It sends the last counts until a core has saved them, and only then says that the request is over, and how many messages it sent about it.
A core that has had them all is alone in knowing of it, and adds it to its sums. That worked only for complete replies before, since a hang-up's counts came with its ending, which may be repeated to a second core.

| option | verdict |
|---|---|
| Close a day when most gateways' clocks agree | One gateway is a majority of itself, and that is where the bug showed. |
| Close a day, and add later lines to it | A late copy of a closed line would count twice, unless its name is kept. Then nothing is saved. |
| **Close nothing** | Only a request that several cores knew of keeps its lines. Those of one name count once, under the earliest of their days. |

Two things were not obvious:

- The greatest line is not always the last. A shutdown takes back what a slow reader has yet to be sent, after the whole count was saved. So a front marks its final counts, and they outrank the rest.
- A report that is still unanswered can be repeated after a later one. So each request's reports leave in turn. Otherwise one could reach a second core after the first had summed it.

A request keeps a line if it was carried, if one core refused it and another served it, if its choices ran in different cells, or if nothing was heard of it for ten minutes. Nothing deletes those.

Pages still carry every open row. Sending only the changed ones would gain nothing, since a stream's row changes twice a second and a page leaves every two.

## Speed

**These runs do not show that speed is unchanged.** The new version's two best are 4 to 5% below 0.6's best, and the host was too unsteady to say whether that is real.
They compare whole versions, so they include the pacing of the accounts' threads, the new accept queue and every other change.

    relay bench --workload steady.jsonl.gz --speculation adaptive

That is 300 streams on a fresh cluster, on 32 cores of a virtual AMD EPYC at 2.4 GHz. The versions ran in turn, and all 1,800 outputs were complete and exact. Speeds are tokens a second.

| run, in order | median | slowest 1% | total | first token p99, s | processors waited for the host, s |
|---|---|---|---|---|---|
| 0.6 (`1dd3a480`) | 3.14 | 2.47 | 786 | 14.30 | 1,888 |
| new (`e2d1ce13`) | 13.30 | 10.42 | 2,460 | 0.66 | 17 |
| 0.6 | 10.58 | 8.58 | 2,016 | 0.91 | 121 |
| new | 9.00 | 7.23 | 1,857 | 1.02 | 146 |
| 0.6 | 13.92 | 10.81 | 2,546 | 0.69 | 0.4 |
| new | 13.25 | 10.41 | 2,465 | 0.62 | 27 |

The waits are summed over the processors. The new version's include [a run of `churn`](usage-on-three-gateways.md#three-whole-runs) that followed each, so the benchmark's own share is unknown.
Speed falls as the wait grows, and only one run had almost none. So the medians of the runs, 13.25 against 0.6's 10.58, are no gain. It needs repeating on a quiet host.

A second try, on 32 virtual cores of a Xeon (Ice Lake, 2.8 GHz), was no steadier. Its host took 13% of the processors' time when we looked.
In order: 0.6 did not finish in 170 s, the new version made 4.58, 0.6 made 9.61, and the new version 9.98. We stopped there. All 900 finished outputs were exact.

## Old accounts

Existing totals must not move. Gateways migrate alone, with copies of different ages, and a disk may turn up later. The options were weighed on paper, and only the last was built.

| option | what goes wrong |
|---|---|
| Each gateway stores its totals by day, and the greatest counts | Two that each lack something give less than their union. |
| Each old answer becomes a line of today's | One disk has a request and another its resume. Each makes an answer of its half, and it counts twice. |
| One gateway converts for all | It must wait for every disk. |
| **Keep the old lines, and 0.6's arithmetic for them** | About 550 lines of matching stay, in `migrations/accounts/`. |

Sums become today's rows. Every other old row is packed inside one, at its old version, so books are copied as usual and a later copy replaces an earlier. They never grow. A gateway matches them once after its start, and again only if more come.

`tests/migrations/old_accounts/write_0_6.py` has 0.6 serve five days of resumes, retries, hang-ups and carried streams on three gateways, with a closed day and copies through 0.5's pages. Over 12 seeds, all 912 mergers of their folders, from the files or from the spares, gave 0.6's totals for every day.

We first expected one total for each set of folders, and were wrong. Around a closed day, 0.6's own total depends on the order in which copies meet, and on whether they come from the spare: 1,634, 1,668 or 1,810 tokens for one day. The migration of 0.7 gave what 0.6 would from the same order; it now [uses every copy's lines](bugs/w3210-migrated-total-depended-on-order.md).

A file of 129 MB, with 90,000 sums and 220,000 lines, took 42 s of processor time to convert. Its first total then took 10 s, where each of 0.6's took 4 s, and later ones take 1.3 s.
