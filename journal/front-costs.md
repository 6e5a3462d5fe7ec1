# What a gateway pays, and when it says no

**A token's event costs about half of what it did, and a front that is late admits requests only as others end.** The aims of 40 µs for an event, 30 µs a second for an open stream and 6 ms for a request were not met.
What is left is spread thinly: the rings' packets, and some hundreds of small calls for each request.

Every figure is from four virtual cores of a Xeon Ice Lake at 2.8 GHz, on a host with a load of 25 to 35 on 32. Runs of the same code differ by a quarter there.

## The problem

At 50,000 streams, gateways took every request until the open ones were cut. On a quiet Xeon an event cost 136 µs, an open stream 235 µs a second, and a request 10.8 ms. Every request with a limit waited on one gateway.

A front and a coordinator with no TLS, tokenizer, accounts or recovery take 20 µs for an event here, nearly all of it the write to the socket, and 0.19 ms for a request. So an event is now at a third of that roofline, and a request at little over 1%.

## Costs

`python -m experiments.fronts.costs`, with 900 streams and one gateway for 100 hollow workers. One run each:

| | before: coordinator, front, helpers | after |
|---|---|---|
| an event, µs | 15, 94, 0 | 7, 51, 0 |
| an open stream, µs a second | 139, 210, 0 | 200, 121, 9 |
| a request, ms | 6.8, 5.5, 4.4 | 6.4, 4.7, 3.6 |
| cores at 5,400 events a second | 0.64, 0.73, 0.02 | 0.47, 0.43, 0.03 |
| cores when idle | 0.40, 0.03, 0 | 0.22, 0.03, 0.01 |

The old code fell behind, and sent 5,000 of those events. The idle cost fell by other work, on pings. Nothing was done for the helpers, so their row shows the noise.
The open stream's row is mostly not the stream's. It has the 960 packets a second that 24 rings send as soon as each has a few streams, and the wake-ups for them. An earlier run of the old code, with 24 rings of one stage, gave 129 µs, 98 µs and 22.6 ms.

| change | by itself | how |
|---|---|---|
| Bare text is detokenized at once, and written from a template | 36–48 µs to 15–21, from the tokens to the bytes | 900 streams in one process, with no socket |
| Open streams' counts share one row, and one message | 33 µs to 3 for each count that a coordinator saves, twice a second | likewise, with SQLite |
| A commit builds no lists that it leaves empty; a frame is taken whole | not measured apart from the next | |
| Later tokens are gathered for 20 ms, from 400 streams on | with the last, 15 µs to 7 in the coordinator, which is within the noise | the table above |

- **The template** is made by the dialect's own encoder, from a chunk with marked fields, so there is no second encoder. Stop strings, scores, tools and reasoning take the long way.
- **One row** has the output tokens of all open lines, and totals raise each line to it. Telling counts less often would have broken the promise that a killed front is short by under a second. Sums by tenant could not tell a stream that has moved from a new one.
  At first each request's end rewrote that row. A few counts now go as their own lines.
- **Gathering** is off under 400 streams, so `steady` and a lone stream do not meet it. It should gain most where a coordinator has many fronts, which one host with four cores cannot show.

### Wrong guesses, and what is next

- Loads of only events, only streams and only requests gave an open stream a cost of minus 220 µs. A lone message pays for a wake-up and cold caches, so costs do not add up unless all loads have the same streams.
- With rings of one stage every link was of datagrams, and those took 45% of the coordinator. In a real cell most are TCP.
- Next is a ring's packet for each step, to each coordinator. A first stage could gather them, but a commit is also how a stall is noticed.
- Of a request, choosing among 24 rings takes about 1.4 ms, and asking four of them for the prompt about 0.6. Rendering and tokenizing take 3.6.

## Shedding

A loop is *late* if five of its last eight timers were 0.1 s late, so no single pause counts. A front's passes are short however far behind it is, so its timer also waits its turn among the streams.

Refusing everything while late, and nothing otherwise, would let in all who are waiting each time that it opens. So lateness sets a *room* instead: the requests that were open. Shedding is blind to tenants, which would undo the fair queue, so each key's first four requests have a room of their own, and resumes have [another](bugs/h1761-resumes-kept-out-quiet-callers.md).

One gateway, whose front the usual load kept 80% busy. One run each, with a `Retry-After` of 2 to 5 s:

| streams, and for how long doubled | most at once | tokens a second, before and during | wrong bills | last refusal after the surge |
|---|---|---|---|---|
| 1,000 for 30 s | 1,343 | 12.0 and 11.75 | 0 | 17 s, and none from 4 s until then |
| 1,200 for 60 s | 1,645 | 12.0 and 11.9 | 0 | 48 s; some were refused before it too |

No stream was wrong, and none that had begun was cut. In the second, 41 requests were refused for a whole minute, which the tool then counted as cut. Both began with some seconds of 503s, while the hollow machines saved a thousand tenants' settings.
Refusals themselves took about a fifth of the front, so `Retry-After` is now 3 to 8 s.

The plain port empties the kernel's queue, and closes a connection whose caller has hung up before it reads a byte of it.

## Rate limiters

Tenants hash to eight shards, and each shard to one of the members of etcd, whose loss every gateway soon notices. A shard is the old mechanism whole, with its own calls, so its promises are the old ones.
Hashing each tenant by itself would spread more evenly, but would need a hand-over for each tenant. Using every gateway would make the calls grow as their square. It has not been measured at scale.
