# Fronts and cores

**A gateway is cut in two. A front holds each client's socket, job and tokens, and starts the stream again on any core, so a stock client
survives the loss of a gateway.** Four cores stream about three times as much, at the price of 2 s of start-up and 170 MB. [Fronts](../docs/deploy.md#fronts) says how it behaves.

## The problem

A killed worker was invisible to clients, but a killed gateway cut every stream that it had. No stock client knows `resume`, and Responses and Messages carry no
token ids to resume from. A gateway was also one event loop, at 150 to 180 µs an event. A second copy brought a second planner, and a second link to every worker.

## The choices

Only the chosen designs were built. The others lost on paper.

| question | chosen | not chosen |
|---|---|---|
| Who keeps a stream? | Whoever keeps its socket. A core is told the job and the tokens, as a ring is. | Records replicated between gateways: the socket would still be lost. |
| Who knows the keys? | The core. A front asks before it reads a body, and the key goes with every job again. | A cache of answers in the front, which would make a revocation late. Each request pays one round trip to its core instead. |
| When is a core left? | By one ranking, `Drawbacks`: silent, behind on keys, or doing worse than another for a second. That also covers a drain, and a core that hears its front but no ring. | Dropping a silent link at once. With one core, a pause of a second would restart every stream. |
| What of new requests while a city's ring is repaired? | They wait, for 15 s after a core's loss and at no other time. | Always waiting, which would make an honest 503 take 15 s. |
| How are a front's processes made? | Forked once the tokenizer is loaded, each with its own `SO_REUSEPORT` socket, which their parent keeps. With one process there is no parent. | One socket for all: whichever process wakes first would take an idle client's whole pool. Separate commands: each would import everything again. |
| How do their metrics add up? | In shared memory, a row for each process. | Sending them to the core, whose restart would reset them. Prometheus's files, which need a disk with room. |
| How does a front know the arithmetic? | It adopts its first core's, and then uses no other. | Probing for itself, which compiles the kernels for over a minute on a machine that never runs them. |
| How does a token reach the socket? | The choice's task sleeps, and lends `Stream.read` a function that detokenizes, makes the dialect's event and writes it. What ends a choice or needs a check is handed back. | A template of bytes for each dialect: faster, and a second copy of every format. |

A front's certificate is of the nodes' authority, with the role `front`. The registrar refuses that role unless a route asks for it, and gives it only the pieces of the
model's files that hold no weights. Fronts have their own list in the roster, since a gateway that restarts waits to hear from the machines of the other.

A stage compiles a schema in its own process, and used to rely on the gateway's having done so first within a helper's limits. Now the core tries each new one in a helper too.

## Throughput

From `experiments/fronts/throughput.py`, **with stand-ins for the rings** that give each stream 20 tokens a second. Each row is one run, on four cores of a machine with a load near 30.
The stand-ins and the clients shared two of those cores. An event is late by 0.1 s or more, and a load is sustained if at most 1% are.

| | streams | tokens/s | events/s | late | cores: fronts; the core, or the whole gateway |
|---|---|---|---|---|---|
| `744b338` | 450 | **9,015** | 8,231 | 0% | 0.98 |
| | 550 | 11,076 | 7,220 | 3.2% | 1.05 |
| one front process, on two cores of their own | 600 | 11,830 | 11,830 | 0% | 0.92; 0.51 |
| three front processes | 1,350 | 26,447 | 23,998 | 0.1% | 1.89; 0.71 |
| | 1,500 | **29,482** | 28,594 | 0% | 1.92; 0.73 |
| | 1,800 | 34,879 | 20,750 | 8.7% | 2.00; 0.85 |

That is 3.3 times, and between 2.7 and 3.9 given the steps between loads. Tokens a second alone would mislead: a gateway that is behind puts several in an event, so the old one passed 12,100 with a third of its events late.

The gain is mostly from more processes. An event cost the old gateway 119 µs, and now costs a front 67 and the core 26, with the requests' own work. The direct write was not measured
by itself, and neither half has been profiled. A bare relay needs 17.

On two cores, `relay serve toy` served after 8.0 and 8.8 s, against 5.9 and 6.0 at `744b338`, and took 708 and 755 MB, against 548 and 583. Other changes since then are in those figures too.

## What went wrong

- **`/admin` was open on a cluster with no keys.** Moving the check to the core put it after "no key is demanded". An existing test caught it before it was merged.
- **`relay status` got a 401 on a busy machine.** The key that a gateway's own user has for free is known to that core alone, and the front had turned to another for a moment. Requests with that key now stay at home.
- **A drained gateway would have gone on serving,** through the other cores. So `relay drain` now reaches that machine's front, and waits for it.

## The rules in 0.7

[The manual](../docs/deploy.md#fronts) has what a user needs. These are the finer points.

A front on its own machine only dials out, to ports 7401 and 7403 of the gateways, so it works behind NAT. It takes `--host`, `--ssl-certfile` and the API's other options,
but not `--api-keys`. `relay status` lists the fronts that are linked to the gateway that answers, and `relay remove` shuts one out ([with `--force` if it hangs](../docs/tenants.md#usage)).

### Several models

A front serves [every model of its cluster](../docs/operate.md#changing-models), and loads a new one while its streams go on.

- A request's `model` chooses, in every dialect and in `/tokenize`. Without one, it gets the oldest model. An unknown name gets a 404.
- `/props`, `/tokenizer_info` and `/health` take `?model=NAME`. Without it, `/health` is 200 if any model is served.
- A `resume` goes to the model with its `system_fingerprint`, even one that has been replaced and is finishing its streams.
- Metrics have the label `model_name`. A name's counts go on when its model is replaced.

### When a coordinator is lost

A front has links to four coordinators of each pool or [cell](../docs/architecture.md#cells): its own machine's first, then its site's, then one site at a time. It uses the first.

| the coordinator | its streams are shared among the rest |
|---|---|
| is killed, or exits | at once |
| is paused, or its machine or city is lost | after `--suspect-after-s`, 0.8 s |
| is draining, or hears no ring while another does | after 1 s |

- A stream keeps what it was admitted with: its tenant, its `max_model_len`, its place in the queue, and the time that it has waited or been stalled. Its tenant's limits are not checked again. If its key has been revoked, it ends with `invalid_api_key` and its prefix.
- With no other coordinator, they wait for the same one to come back. After `--stall-s` they end with `stalled` and their prefix.
- For 15 s after a loss, new requests and `/health` wait for a coordinator, and requests for a ring too. After that they get a 503 at once.
- A front that was cut off holds requests for up to 8 s after its return, until it knows whether their model has been replaced. If it has, those that came during the cut end with `unavailable`.
- A front uses no coordinator of another [fingerprint](../docs/guarantees.md#bad-hardware-and-hostile-callers), so no stream mixes the tokens of two models. Its log names what differs.

This is what 48 of OpenAI's and Anthropic's clients saw, with no retries, in chat, Responses and Messages, streamed and whole. It is one run of the toy on four cores, with
three stages and real packets between emulated cities: `python -m experiments.fronts.faults --clients 48`, and `--stage-in-city` for the last row.

| the gateway in use | requests | failed, or not the unsplit model's text | longest gap in a stream, s |
|---|---|---|---|
| is left alone | 263 | 0 | 0.69 |
| has its coordinator killed | 307 | 0 | 0.64 |
| has its coordinator paused | 263 | 0 | 1.67 |
| loses its machine | 267 | 0 | 1.69 |
| has its city cut off | 250 | 0 | 1.44 |
| likewise, with a stage there | 244 | 0 | 2.52 |

### What a front is trusted with

**A front is trusted, so give its token to no stranger.** It sees the keys, prompts and outputs that pass through it, and only it knows
[what each client was sent](../docs/tenants.md#usage). One that is taken over can use those keys, misreport their tenants' usage, and keep a coordinator busy.
For a day it can also have each coordinator go on with a job that was admitted, past its tenant's limits. Then run `relay remove`, and revoke the keys that it saw.
In [a record](../docs/tenants.md#records), `generated_tokens` is the coordinator's own count, to check a front against.

It has no roster, no authority's key and no weights. It sends each client's key to a coordinator, which decides the tenant, revocation and `/admin`,
and checks every job against the API's limits.

If gateways have `--api-keys` files that differ, a front on its own machine takes the keys of whichever it is using, so use [the cluster's keys](../docs/tenants.md#api-keys).

### Behind nginx or HAProxy

[`deploy/nginx.conf`](../deploy/nginx.conf) and [`deploy/haproxy.cfg`](../deploy/haproxy.cfg) each balance two fronts or gateways, and pass over one that is paused.
HAProxy checks `/health`. nginx probes a front before each request, so while one is paused half of the requests wait a second longer. With either, a request that a front already had when it paused waits for it.

`python -m experiments.fronts.proxies` restarts each front behind them and then kills the only coordinator, under clients that never retry. With Debian's nginx 1.22 none of 1,676 requests failed,
and with its HAProxy 2.6 none of 1,558.

### Processes

A front runs as several processes, which share the port and the tokenizer's memory. By default there is one beside a worker. With `--no-worker` or `--front` there is one for each
processor that the coordinator leaves, up to four. `--front-processes` sets up to eight. One that dies takes its own clients with it, and is replaced.

A coordinator with 400 streams or more gathers the tokens after a stream's first for up to 20 ms. A front that cannot keep up [refuses new requests](front-costs.md#the-rules-in-07).

A gateway's machine of four cores sustains 35,300 tokens a second, over 1,800 chats. **That is with [hollow rings](../docs/performance.md#scale),** in one run:
`python -m experiments.fronts.throughput --cores 0-3 --others 4-15 --streams 1800,2400`.

## What is left

- The faults have been run only with 48 clients. [`steady` is slower than at `744b338`](cost-of-0.5.md), and we do not know how much of that is the cut's.
- A front keeps its first fingerprint for life. If every core's arithmetic changes with no change of spec, restart it. It is open, as [H544](bugs/h544-front-keeps-old-arithmetic.md).
  With no fronts the same cluster takes 240 to 270 s, so most of that time is not theirs. The rest is not explained.
