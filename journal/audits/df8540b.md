# The audits at `e9e6d20` and `df8540b`

These came before the list of 108 promises. [The audit at `9e3fc46`](9e3fc46.md) has overtaken them.

**A check on separate machines** was of `e9e6d20`. SmolLM2 ran on six separate machines with three
gateways, through kills, a pause, partitions, real power cuts, old and empty disks, damaged pages and a flood. Of 1,367 requests, 720
were complete, 26 hung up on purpose, and 621 of the flood's were refused. All 36,381 tokens equalled the reference's. A kill cost
up to 6.2 s, and a power cut of every machine 41 s. It did not cover promise 5, twins, or dialects other than completions and chat.
**Two promises of time were missed:**

- A stage killed in the flood stalled streams for up to 33 s, and first tokens then took up to 50 s under `--max-queue-s 10`.
  A ring now [leaves slack](../fair-queue.md#a-stage-lost-in-a-flood) for that.
- After a power cut of every machine, four next turns of about 4,000 tokens found 3,872, 1,472, 784 and 16 of them, though the
  files were whole. The slowest first token took 6.8 s, against 0.5 warm. We suspect that loads are given up too soon, since the
  time that they may take leaves out attention.

The rest of this page is of a wider check, **before admission, placement and the store of pages were rewritten.** Someone else
listed the promises afresh, and ran 37 scenarios once each at `df8540b`.

**In 5,952 streams and 851,658 tokens, through 235 faults and attacks, no stream held a wrong, missing or repeated
token, none ended silently, and no node logged a traceback.** But the machine was badly overloaded, and **eight
scenarios failed on time**: see [the misses](#misses). [The
journal](../checking-from-outside.md#the-second-audit) has what this audit found on the way.

## How it was checked

A client that shares no code with Relay kept 8 to 300 streams in flight, and recorded all that it sent and got in 20,500
requests. Streams had fresh and looping text, prompts of 1 to 8,100 tokens, stop strings, log-probabilities,
predictions, penalties, grammars and tool calls, in all four dialects. Some clients hung up midway. After that, an
error, a refusal or a broken connection, a client tried the next gateway, with `resume` where it could.

| streams | were compared with |
|---|---|
| The toy's | `relay reference` of `9fe4d89`, which has other kernels. On 15,097 greedy tokens that equals `transformers`. |
| SmolLM2's and Gemma's | `relay reference` of `4a1c3e7`. No other implementation checked those. |
| With grammars, tools or penalties, or in other dialects | The same request on an idle, unsplit server of `4a1c3e7`, without speculation; and their schemas |

The client and its judge caught all 17 planted faults: 16 lies by a proxy, and a stage that computed wrongly. They are
not in this repository; [`python -m tools chaos`](../../experiments/README.md#faults) is the project's own.

Up to a dozen scenarios at a time shared 32 cores with other work, at a load of 110 to 210. So **this run says nothing
about speed**. A gap is the longest that a stream waited between two tokens.

## Each promise

| promise | checked by | result |
|---|---|---|
| 1. Output is that of the unsplit model. | Every stream below, with 1 to 5 threads a worker | Kept, in the text and the log-probabilities too. |
| 2. After a fault a stream goes on with nothing missing or repeated. | Stages killed, paused, hung, slowed, and cut off in either or both directions, with and without twins; second faults during recovery; 85 random faults that overlapped | Kept. |
| 3. A request ends complete, or with an error that carries its prefix. | A stage down with no spare; SIGINT to a gateway | All 238 errors held exactly their prefix. 375 streams had not ended when the check's time ran out. |
| 4. Streams may stall and requests be refused, and then go on. | The same; three rings that lose two cities | Kept. Every refusal was a 503, or a 429 from a full cache, with `Retry-After`. |
| 5. Speculation keeps 95% of the speed without it. | Not here | See [the benchmarks](../benchmark-runs.md#never-slower-than-off). |
| Lost packets change no token. | Real packets: 1% lost, 5% in bursts, UDP blocked, thin and flapping links, outages, a lost city | Kept. |
| Any gateway resumes a stream. | Up to ten gateways, killed, paused, cut one way and drained | Kept. |
| Hedging needs no etcd, and etcd's members return on old or empty disks. | All down or frozen while stages die; three of seven lost; a gateway that starts without etcd | Kept. |
| A preempted request keeps its tokens. | 70 streams on twins of 18,500 tokens each, with kills and pauses | No wrong token. The run timed out before it counted its preemptions; an earlier one had 278. |
| Grammars and tool calls survive a failover. | 1,100 streams with those, penalties or another dialect | Kept, and every finished document was valid. |
| A quantized model is exact, on any processor. | SmolLM2 and Gemma 3 through kills and cuts; an AVX2 worker among VNNI ones | Kept. |
| Drafters decide no token. | Distilled, retrieval and a draft model, on different twins and changed under load | Kept. |
| A NaN or a hung step costs only time. | Single NaNs, infinities for ever, and hangs | Kept. |
| One tenant cannot stop another. | Seven attacks, and 891 requests with odd values; a flood while a ring is lost | No 5xx, and the other tenant was never refused. The flood delays its recovery. |
| Tenants share no cached prefix, and prompts are never logged. | A forged `user`; a search of every log | Kept. |
| A node of another version is refused. | Workers and gateways of `9fe4d89` and `4a1c3e7`; `relay join` of the latter | Kept. Each exits, and says why. |
| A machine on an old or empty disk catches up before it answers. | Power cuts of `serve` and `join` machines, after a token was revoked, a machine removed or an API key deleted; damaged model files | Kept. |
| Commands and status codes are as documented, and a ring admits 1,000 requests. | The commands; OpenAI's and Anthropic's clients through a kill | Kept. |
| Ended streams are freed, and `relay up` leaves no process. | Counts after the load; SIGINT and SIGKILL | Kept. |

## On separate machines

The same person judged the raw records of [the failover runs](../twins.md#the-drills-of-04) on separate machines, which are
of earlier commits. All 44,369 requests, of 22 million tokens, were complete and exact. Fourteen of the 15 faults kept
within their bounds on gaps; one killed first stage cost 1.05 s, for a bound of 1.0. An hour at full load replaced
nothing, and its longest gap was 0.95 s. That page's figures for one quiet machine left no records to check.

## Misses

- **Eight scenarios failed on time.** Four had not finished after 400 s, with 370 streams unended: twins through each
  fault, twins at 300 streams, twins on real packets, and preemption. In five, two of them among those four, a request
  without streaming passed the client's 200 s; it was still advancing, at 0.7 tokens a second. The eighth is the flood
  below. To find the cause, a second person ran those eight once more, unchanged, on the same serving code at a load of 41
  to 87. All 3,511 streams ended and were exact, through 44 faults. But eight gaps passed their bounds: seven of 1.06 to
  1.62 s against 1.0, and one of 9.53 against 9.5.
- **A machine starved of CPU sets off needless repairs.** At such loads healthy stages were replaced, once with no fault
  at all, and gaps on twins reached 74 s. In an earlier run, at a load of 110, one reset connection led to a dozen
  repairs.
- **Another tenant's flood delays recovery** among three or more rings. With a ring lost and no spare, the gap was 21 s,
  for the check's limit of 20. At a load of about 90 it was 14 s.
- **Without `--standby`, a stage that can send but not receive** was replaced only after 11 to 12 s. It now takes about 2.
- **The gap of under a second with `--standby` was not always met,** even on quiet machines. [The latest
  runs](../twins.md#the-drills-of-04) met it. A fault that hits both twins costs a full recovery.
- **Twins without room for each other's streams make some wait:** up to 154 s here, and 49 s in an earlier run. They now go before
  new requests on both twins, and wait 11 s in [the simulator's test](../bugs/t3-hedges-in-waves.md).
- **A gateway cannot learn of a deletion that no machine within its reach knows of:** see
  [catching up](../../docs/operate.md#catching-up).
- **A join token names only the gateways that existed when it was made,** unless it was made with `--via`.

## Not checked

The scenarios did not cover more than four rings, a model above 270M weights, clocks that jump, certificates that
expire, forged messages between nodes, `token --via`, HTTPS, `/infill` and `relay distill`. A lost city's return on real
packets was not reached at this commit.

They ran on one machine, with processes and network namespaces standing for machines. Power cuts were SIGKILL, so no
unsynced write was lost.
