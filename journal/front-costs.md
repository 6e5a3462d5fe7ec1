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

## A second round, from the profile of 25,000 streams

**At 5,400 events a second a front takes 0.33 cores where it took 0.52. No aim is met.** One run of each, in turn, on five cores of a host with a load of 25 to 40:

| coordinator, front and helpers with accounts | before | after |
|---|---|---|
| cores at 5,400 events a second | 0.55, 0.52, 0.04 | 0.50, 0.33, 0.03 |
| cores at 1,800 | 0.33, 0.19, 0.03 | 0.41, 0.18, 0.03 |
| cores at 1,800, with 45 requests a second | 0.66, 0.42, 0.18 | 0.66, 0.35, 0.17 |
| an event, µs | 60, 91, 3 | 27, 41, 0 |
| a request, ms | 8.2, 5.7, 3.9 | 6.4, 4.4, 3.6 |
| an open stream, µs a second | Its idle sample was cut short. | 91, 62, 1 |

The code before is that which gave 57 µs and 14.8 ms above, so the split between the three costs is very noisy. The coordinator's way for an event was not changed, and its differences are noise.

These shares are from py-spy, on gateways with 1,786 streams, 5,400 events and 43 requests a second each. No change was timed by itself.

| change | what it took before | why it works |
|---|---|---|
| A *run* of bare text is written from one object, and its choice catches up afterwards | The layers above the write: 12% of a front | Text depends only on the tokens, however they are grouped. |
| A run takes up to 256 tokens at once, and not 16 | 6 to 13% of a front that was behind | Beyond 16, each token went the long way, so a late front became later. |
| A keep-alive is put off without waking the stream's task | Once in 5 s for each stream | |
| A limited stream is told of after 128 tokens, or its part of 0.5% of its tenant's limit | 23% of the busiest agent, which also carried etcd | A tenant that is near its limit is told of as often as before. Calls are whole every 10 s, and after any failure. |
| Calls to limiters and holders go on kept connections, with no httpx | 6 to 7% of a coordinator | |
| From 400 open requests on, those that end share a write every 0.1 s | 7% of a coordinator, for 43 writes a second | Their last event waits 50 ms longer, on average. |
| A holder leaves open rows that a page repeats | 48% of an accounts process | Since counts share one row, an open line no longer changes. |

**The roofline.** The write to the socket is a quarter of a front, and half of a helper is inside the `tokenizers` library. On this host those alone are about 20 µs an event and 1.8 ms a request.
The rest has no peak: 63% of a front and 74% of a coordinator is the interpreter, at about a microsecond a call, since each touches objects that have left the cache.

Passed over:

- **Remembering whose a key is,** which would spare a request one of its round trips, and about 0.5 ms. A revoked key could then get an answer that needs no ring.
- **Pages that name only changed open rows.** A copy that is being dropped, or was filled by halves, lacks some, and would stay short.
- **A cache of words in front of the tokenizer.** It is exact only under GPT-2's pattern, which few current models use.

**Next** is still a ring's packet for each step. With pings and reports, a coordinator reads 1,600 messages a second whatever its streams, for 0.2 cores. That is most of an open stream's row.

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

## The rules in 0.7

[The manual](../docs/operate.md#overload) has what a user needs. These are the finer points.

A front refuses new requests, unparsed, when its tokens have been 0.1 s late for half a second, or when its coordinators in every cell are as late. The refusal is a 429, `full`, with a `Retry-After` of 3 to 8 s.
It then takes a request for each that ends, and more as soon as it keeps up. While only some cells are late, new streams go to the others.

- Nothing that is open is touched, nor a stream that moves between coordinators.
- Each of a front's processes always takes 512 requests, however slow it is.
- Each key's first four open requests are counted apart, so one tenant's flood does not keep them out. Without keys, an address stands for the key.
- So are resumes. Put `resume` before a long prompt, since only the body's first 64 KB are searched for it.
- These refusals have no [record](../docs/tenants.md#records). `relay:shed_requests_total` counts them.

## Rate limiters

Tenants hash to eight shards, and each shard to one of the members of etcd, whose loss every gateway soon notices. A shard is the old mechanism whole, with its own calls, so its promises are the old ones.
Hashing each tenant by itself would spread more evenly, but would need a hand-over for each tenant. Using every gateway would make the calls grow as their square. It has not been measured at scale.
