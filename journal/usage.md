# Usage that is counted once

**A front reports whole counts, each life of a core writes a book of its own, and a request is added to a book's sums only once no other book can know of it.**
The rest stay as lines, of which the greatest counts. Through 16 faults of gateways, cores, fronts and stages, all three gateways had exactly what clients were told:
1,557 requests, 26 of them resumed, with 55,722 prompt, 44,764 cached and 90,292 output tokens (`python -m experiments.tenants faults 1`).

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

Counting only a resumed request's new tokens would make every prompt free to a client that adds one token of `resume`. So it reports all that it tells its client, and is joined to a broken stream of the same tenant,
model, prompt and seed, if there is one ([which one](bugs/w200-resume-joined-wrongly.md)). Tokens that were in flight at the break then count once too. Taking only the greatest would let one stream be resumed for ever, so at most one answer's length is forgiven.
A client can still have the prompt and the resumed tokens of a stream that it broke read again at no charge, within its limits.

Every hang-up leaves a line, so after three days a day's lines are replaced by what they came to. Lines that only a gateway which was away for longer had are then lost.

Two cases count more than the client saw. An answer that the gateway finished, but that never arrived, counts again if it is resumed. And a slow reader's backlog counts if its front stops, unless it resumes.

## The disk

A reply waits for a commit in WAL mode, about 0.1 ms, and not for a sync. Another thread syncs the log every 0.2 s, so a slow sync delays no reply. Fronts report every 0.5 s, and writes gather for 0.1 s.
In one trial, a gateway that was killed was short by 0.65 s of tokens. No real power cut was tried. Rows go to SQLite as one JSON text, since `executemany` would wait for the GIL once for each row.

| `python -m experiments.tenants.books`, three gateways, 30 days | adding up | a copy to an empty disk | file |
|---|---|---|---|
| 30 tenants, 1,000 broken streams | 0.02 s | 0.06 s | 5 MB |
| 10,000 tenants, 100,000 broken streams | 2.8 s | 14 s | 157 MB |

A core whose file is damaged or replaced exits. Its fronts carry its streams and repeat their reports, which is simpler than moving open requests to a new book.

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

## Spans

They are made from the finished record, so no token's path has any tracing. They were seen to arrive, under the caller's trace, at Arize Phoenix 23.7, which is an OTLP collector. OpenTelemetry's own collector was not tried.
