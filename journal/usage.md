# Usage that is counted once

**A front reports whole counts, each life of a core writes a book of its own, and a request is added to a book's sums only once no other book can know of it.**
The rest stay as lines, of which the greatest counts. Through 16 faults of gateways, cores, fronts and stages, all three gateways had exactly what clients were told:
1,557 requests, 26 of them resumed, with 55,722 prompt, 44,764 cached and 90,292 output tokens (`python -m experiments.tenants faults 1`).

Since 0.7, [each request is billed by itself](bills.md). What this page says of matching resumes and retries, of stubs and of closing days now holds only for imported accounts.

Before this, usage was a line in a log, and a killed gateway left no trace of 1,900 tokens that it had delivered. The options below were weighed on paper; only the chosen ones were built.

## Who counts

The plan was that the core would, since a front is trusted with nothing. But a core runs past a stop string, knows nothing of `n`, and goes on sending for ten seconds to a front that is frozen.
Its count would be too high, and correcting it would make totals fall. So the front gives the counts and the core says whose they are. Limits use the core's own count.
Capping a front's counts at the core's would stop no liar, which could say that the stream had been carried.

## A stream that changes cores

| option | what goes wrong |
|---|---|
| Each core adds what is new since the last confirmed report | A paused core wakes, and writes a report that the front has since given to another. |
| Each adds what is new since the last report that was sent | Nothing is counted twice, but a last report can be lost after its client was told. |
| The second core notes the doubt, and the first settles it on its return | It is short until then, and an old disk settles it twice. |
| Every gateway gets a row for every request | Exact, but each gateway's writes grow with the whole cluster's requests. |
| **Sums for the usual request, and lines for the doubtful** | |

The front counts the messages that it has sent about a request, and its last says how many. A core that has had as many, and has already confirmed the lines, is alone. Only then does it add them to its sums.

A book has one writer, a random name and a version. So an old or empty disk is only a copy that is behind, and the new core never writes in a book that others know better.
Open lines are copied whole with each page, so none needs a tombstone.

## `resume`

**An answer has the serial of the request that began it. That is its replies' `id`. A resume may name it, and shows by its tokens that it belongs to it.** Each line carries *marks*: hashes of some twenty prefixes of its output, salted with the prompt.
A resume takes over an attempt only if it came later, their marks agree wherever both have one, it brings no more tokens than that had, and no other resume has taken it. Counting only a resume's new tokens would make every prompt free.

| option | what goes wrong |
|---|---|
| Join by prompt, seed and the nearest length, as 0.5 did | Any text can be sent as a resume, and honest ones join wrongly: [W300](bugs/w300-forged-resumes-were-free.md) to [W303](bugs/w303-resumed-choices-counted-again.md). |
| An id alone | The documented `resume` has none, so that needs matching all the same. And an id proves nothing about the tokens that come with it. |
| Match once, at admission, and store it | The first half's gateway is often the one that has just been lost, with its last two seconds. |
| A hash for every token | Each report and row would grow with its answer. |
| **An id if there is one, and marks, matched when lines are added up** | A forger that stops short may change tokens between two marks. It gains at most what it has already paid for, once. |

Without ids, requests that are the same to the token cannot be told apart. As many resumes as possible are given an attempt each, broken ones first. Taking the nearest greedily failed the property test on at least ten of twenty seeds, by billing a
request too many. If one of two such requests was abandoned and the other finished unread, the resume is taken for the first's ([W381](bugs/w381-an-abandoned-twin-is-not-billed.md)).

A choice is forgiven regenerated tokens up to its own length, and one ending that took its client no further. A client can still have the prompt and the resumed tokens of a stream that it broke read again at no charge, within its limits.

A finished request joins its book's sum at once, and leaves a line that is marked as summed. Only those that share a prompt with a resume are ever added up. The latest 200,000 are kept, and [a stub](bugs/w380-a-forgotten-answer-counts-again.md) of the rest.
After three days a day's lines are replaced by what they came to, but only while every gateway answers.

Lines of 0.5 have no marks, so any resume follows them, and their totals stay as they were. That was checked against 0.5's own code on 400 random sets of books. Pages keep 0.5's rows, with the rest in fields that it ignores, and [fetches once it is upgraded](bugs/w490-gateways-disagree-after-an-upgrade.md).
Two real gateways of 0.5 were upgraded in turn, and both gave exact totals at each step.

## Across cells

Two real cells, of 18 and 3 one-stage rings, served 16 clients through four gateways. The small cell lost both cores, a gateway lost power, and then that cell lost its workers. Clients hung up and resumed 876 times, half of them with ids.
All four gateways gave the same totals, with exactly the clients' 1,170 requests and 23,400 prompt tokens. Output was 140,408 for 140,400: one answer had been sent whole three times, which passes its allowance by 8.
Under `--max-streams 3`, 3 of 24 requests at once began. This was one run, on four cores.

## Who holds unsaved usage

A front keeps each report until a core says that a disk has it. A core keeps its book's last half minute in memory, and all that is unwritten, and sends that to [two other gateways](usage-on-three-gateways.md) itself. Its own disk is just one more copy.
`relay usage` exits with 0 while a gateway is merely down, since totals are promised then, and scripts read them. `--strict` is for bills. `relay remove --force` exists so that a gateway which was taken over cannot refuse its removal.

## The disk

A reply waits for a commit in WAL mode, about 0.1 ms, and not for a sync. Another thread syncs the log every 0.2 s, so a slow sync delays no reply. Fronts report every 0.5 s, and writes gather for 0.1 s.
In one trial, a gateway that was killed was short by 0.65 s of tokens. No real power cut was tried. Rows go to SQLite fifty to a statement, since `executemany` would wait for the GIL once for each row.

| `python -m experiments.tenants.usage_logs`, three gateways, 30 days | adding up | a check | a copy to an empty disk | SQLite's files | the spare |
|---|---|---|---|---|---|
| 0.5: 30 tenants, 1,000 broken streams | 0.02 s | | 0.06 s | 5 MB | |
| `0620825e`: the same, with 200,000 finished choices, the most that keep a line | 0.27 s | 2.5 s | 16 s | 114 MB | 26 MB |
| `0620825e`: with the stubs of three million more | 1.7 s | 3.4 s | 20 s | 257 MB | 107 MB |
| 0.5: 10,000 tenants, 100,000 broken streams | 2.8 s | | 14 s | 157 MB | |
| `0620825e`: the same, with 200,000 finished choices | 14 s | 9.6 s | 51 s | 341 MB | 40 MB |

The new times are from one run, on one core. A finished choice of 200 tokens takes about 650 bytes on every gateway while it has a line, and its stub 75 for four days, where 0.5 took none.
The spare grows to the size of SQLite's file before it is written afresh.

Each row has a checksum, and triggers keep their sum. The agent checks all at a start, and then for 1% of the time. SQLite drops a damaged log in silence, and a live copy of its files can be torn, so the agent also appends every page to
a spare file. A snapshot by `VACUUM INTO` would write the whole file every few seconds.

## What it costs

A whole request for four tokens of the toy takes about 1.5 ms longer, and 32 such clients get a fifth fewer answers. These are four alternating runs, with one machine and its clients on three cores:

| build | median of one client, ms | answers a second to 32 |
|---|---|---|
| `9c12f060`, before there were books | 11.4 to 13.6 | 465 to 524 |
| With them | 12.0 to 14.7 | 388 to 407 |
| The same, with reports and records cut out | 9.1 to 12.5 | 421 to 554 |

On `steady`, the accounts were 21 of 276 samples of the core's interpreter, and 18 of 407 of the front's.

With 10,000 more tenants, each with a key and settings but idle, `steady`'s median was 10.21 and 10.59 tokens a second, against 9.71 and 9.95 without them (`python -m experiments.tenants many`).
The whole cluster shared three cores, so the noise is far over the 1% that was to be shown. The core used no more CPU, and `/metrics` had 27.8 kB either way.

**Against 0.5, short requests get as many answers a second, for 9% more CPU and 550 more bytes of disk each.** The figures cover every change between the two commits, among them that each job is hashed and sealed.

| build | answers a second, each run | median | CPU seconds of a run, median (range) | `accounts/` without SQLite's log, bytes a request |
|---|---|---|---|---|
| `df50ad1e` | 407, 445, 417, 367, 377 | **407** | 280 (274 to 283) | 885 |
| `0620825e` | 423, 425, 408, 382, 421 | **421** | 304 (299 to 307) | 1,440 |

The commits ran in turn on a virtual machine of 32 cores, each time as a fresh `relay serve toy`, with 32 clients that asked for four tokens (`python experiments/tenants/short.py 45`).
The CPU includes start-up and the clients, and the bytes each request's record. Runs differ by a tenth, which could hide a loss of a few percent: an earlier trial of `207d4350`, with a key and for 8 s, was 2 to 4% behind in each of three pairs.

## Spans

They are made from the finished record, so no token's path has any tracing. They were seen to arrive, under the caller's trace, at Arize Phoenix 23.7, which is an OTLP collector. OpenTelemetry's own collector was not tried.
