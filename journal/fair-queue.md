# One fair queue, and no forecast

Admission no longer guesses. A request has its 200 when a ring says that it has begun, a tenant is refused only for its own delay, and nothing is kept free for a recovery.
That closed T4, T9, T10, T11, T20 and T22. It gives up early refusals for some: a fifth to a third of a flood's 429s come only at the bound.

## The problem

To keep a lost stage's stall under 12 s, a flooded ring held fewer streams. That needed a detector of floods. The limit starved quiet tenants, which needed a reserve, and
strangers took the reserve, which needed a memory of who asks seldom. It stopped a queue at a stroke, which needed a forecast, and a wrong forecast was an error after a 200.
In virtual time it completed 0.69 of a ring's capacity where no limit completed 0.99, and kept its 12 s in one flood of three. Once every stage had a partner with its
pages, it protected nothing in a default cluster.

## What there is now

| | |
|---|---|
| `fair_queue.py` | Start-time fair queueing by weight, with a priority within a tenant. The gateway has one for each lane, and the first stage one for prompts. |
| `placement/queue_bound.py` | One clock for each lane, which stops while no ring works. Requests therefore expire in order, and a heartbeat looks only at the oldest. |
| `placement/deadlines.py` | Every other limit, on a wheel of heartbeats. Credit for waiting one's turn is worked out when a request is looked at. |
| `placement/speed_floor.py` | `--min-stream-speed` |

A first stage now says `begun` for a prompt. Admission there was too early for the 200: a prompt can wait seconds more on its ring, and sixteen long ones minutes.
A test counts the calls that a second of heartbeats and a new request make: among 10,000 waiting tenants they are within a tenth of those among 100.

**What kept its own order.** Long prompts are ordered by when each would *finish*, so that a short one passes a long one and the first ends soonest. With start tags, and a charge for
each chunk, eight would all end last. That is another discipline, of four lines, so it only gained weights. The KV cache shares what is held, and gained weights too. Claims on pages go by age,
and grammars' debts are a limit on rate. Neither is a queue of tenants. The gateway's turns at its event loop are plain rounds, with no weights.

## What was tried

These are virtual time, one seed each: the audit's flood at four times the capacity, under `--max-queue-s 10`. Light requests are a quiet tenant's and new tenants'.

| | first token's p99, s: one gateway; three | light requests' longest wait, s |
|---|---|---|
| The fair queue at the gateway | 11.5; 14.6 | 2.7; 9.1 |
| Also at the first stage, and gateways share the window | 10.1; 10.3 | 2.9; 4.7 |

Each gateway had kept a whole window of prompts at the first stage: 42 waited there with three, and now 16. With one gateway only the first stage's queue changed. It took a light tenant's wait
beside twelve hogs from 5.2 s to 1.8.

- **Plain start-time queueing stands still under endless newcomers.** They all get one tag, and starve whoever has been served once. So a newcomer's tag also drifts, at half the pace of an even share.
- **Refunds then broke that.** A full cache sent a hog's request back again and again. Each try moved the newcomers' tag and was refunded, so another tenant waited 5 s. A refund now stops at that tag.
- **We dropped the rule for impatient clients, and had to bring it back.** With clients that leave after 12 s, one tenant's flood completed nothing, since every request was started as its client left.
- **A busy ring looks stalled at about one heartbeat in sixteen.** The clock stopped for those, and a bound of 40 s took 42. It now runs through a second of silence.
- **With no partner, 453 streams took over 80 s to recover, for a bound of 77.** Recovered streams' tenth of each small step was rounded up. It is now rounded down, which was [not quite enough](bugs/t30-cold-recovery-passes-its-bound.md).
- **A recovery left tenants in debt at the first stage,** and a request that had its 200 waited 27 s for a token. Resumed rows are now refunded.
- **Lost:** a flood of names that each ask once now delays known tenants as much as itself. The reserve had told them apart by their history. API keys and weights are the way to say so.

## Real processes

[The one full run so far](#the-floods-on-twelve-cores) gave no error after a 200, but missed on throughput, gaps and one light request. It had three cores for eight workers, three gateways and the clients.
Its median stream made 1.2 tokens a second, where a flood of 36 s on the same cores, a few commits earlier, made 2.75 with a longest gap of 2.9 s. So the cores may have been the limit, but that was not shown.
It should be repeated on a quiet machine.

## The least speed

Twenty tenants flood a slow ring with 60 tokens in and 60 out, under `--min-stream-speed 3.5`. Pairs are one gateway and three.

| speed is over | starts a second that are always allowed | median speed | the ring's tokens a second |
|---|---|---|---|
| no least speed | | 2.39; 2.39 | 141; 141 |
| 1 s | 4 | 3.12; 2.81 | |
| 6 s | 4 | 3.38; 3.23 | 116; 121 |
| **3 s** | **1** | 3.53; 3.38 | 96; 113 |
| 12 s | 1 | 3.57; 3.46 | 90; 100 |

Prefill itself slows streams, so one fast second only shows that nothing is starting. A burst of 600 tiny prompts is the other danger, since all would start before any was measured. So starts are
limited to what the median's lead allows. That burst runs at 3.6 tokens a second. Without the flag none of it had 60 tokens after a minute.

## Harmful tenants

Excuses, cases passed to a tenant's next request, and three ways to be barred became one rule: two harmful jobs in ten minutes. These are the stages killed by a sender who varies its job,
hangs up at each failure and sends harmless requests between. The test allows 10.

| | one ring | twins |
|---|---|---|
| The rule alone | 30 of 30 | 30 of 30 |
| A trial outlives its tenant's second hang-up | 11 | 12 |
| And the tenant's new requests wait for all of that trial | 11 | 12 |
| **A verdict on such a trial counts for both jobs** | passes | passes |

On twins, a sender that did not hang up killed 13 with its two jobs, where the test allows 12. So after one harmful job, a tenant's requests are suspects from their first failure.

The core of retrials had to stay. No count of failures tells that sender from a client that gives up at each.

## An empty queue forgives

At first a tenant's tag outlived the queue. So on a ring that kept up, the largest tenant's prompts went last in every burst, and `steady`'s first tokens' p99 rose from 0.53 to 0.65 s in virtual time, and from 0.58 to 0.72 on real processes.
Forgetting the tags whenever nobody waits gives 0.56. Also letting shorter prompts go first among newcomers gave 0.56 too, with a median of 0.29 s for 0.31, and was not kept.

## The rules in 0.7

[The manual](../docs/operate.md#overload) has what a user needs. These are the finer points.

### Whose turn it is

Tenants that wait get rows in proportion to their weights. A tenant is charged its prompts' uncached tokens and its streams' output. It saves nothing up while idle,
but a new or quiet tenant goes ahead of those who flood. A tenant's own requests go in order, and a resumed stream goes first.

Prompts of over 2,048 tokens have a queue of their own, so no chat waits behind them. So have shorter ones that take a slow ring seconds.
If clients are hanging up as they wait, a request that is near that age goes to the back, once.

Tenants that each ask once are all equal, so a flood of new names is served in order of arrival. Without [API keys](../docs/tenants.md#api-keys), any caller can make up names.

### Refusals

| when | the client gets |
|---|---|
| Another request of its tenant has waited a quarter of `--max-queue-s` at this gateway, and still waits | 429 at once |
| It has itself waited `--max-queue-s`, or 2 s if that is longer | 429; or, after [the 200 at 25 s](../docs/api.md#waiting), the error `full` |

`Retry-After` is a quarter of the bound, and 25 s at most. Only time behind others counts. That leaves out a request's own prompt, even while that is being
prefilled for another request, and the time in which no ring serves. A request with several choices or prompts waits only until the first has begun. A resumed stream is never refused for a wait.
Under a bound of 300 or more, no prompt counts for more than 37.5 s of another's wait, so eight at once are served however long they are.

`relay:queued_requests` counts those that wait at a gateway.

### Keeping streams fast

A flooded ring fills until its streams are slow. `--min-stream-speed` trades completions for speed. Each gateway measures its own streams on each ring, over three seconds.
An idle ring takes 16 at once, and then each second as many more as the median's lead allows. So a burst starts more slowly, and a speed that even an idle
ring cannot reach leaves it running 16 streams at a time.

### A stage lost in a flood

Nothing is kept free for a recovery. Streams that have lost their ring go before new requests, the longest silent first. An accepted prompt of up to 2,048 tokens gives way to them for 12 s at most. A stage's [partner has its pages](../docs/operate.md#losing-a-worker), so the stall is short.
With no partner it is up to 5 s and 1.3 times the work of the rows that the ring held, and no stream ends `stalled` meanwhile.

## The floods on too few cores

[On twelve quiet cores](#the-floods-on-twelve-cores) every aim was met. This is one run, with the cluster and its clients on three cores of a shared machine. All 1,062 outputs were exact. Misses are in bold.

| | aim | twice the capacity | four times |
|---|---|---|---|
| share of the ring's tokens a second, after the first 30 s | 0.9 | **0.62** | **0.82** |
| errors after a 200 | 0 | 0 | 0 |
| requests of quiet and new tenants that were not served | 0 | 0 of 22 | **1** of 18 |
| longest gap, s | 3.5 | **7.1** | **5.3** |
| first token's p99, and the longest, s | 15; 27 | **21**; **32** | 12.3; 21 |

## The floods on twelve cores

The toy, slowed to 6 requests a second, is flooded under `--max-queue-s 10`, and a stage is killed in each flood.

```sh
python -m experiments.overload.stage_lost --gateways 3
```

This is one run with one gateway and one with three, each on twelve cores of its own. All 2,622 outputs were exact. [On three busy cores](#the-floods-on-too-few-cores) most aims were missed.

| one gateway, and three | aim | twice the capacity | four times |
|---|---|---|---|
| share of the ring's tokens a second, after the first 30 s | 0.9 | 1.01, 1.01 | 1.00, 1.00 |
| errors after a 200 | 0 | 0, 0 | 0, 0 |
| requests of quiet and new tenants that were not served | 0 | 0, 0 | 0, 0 |
| longest gap, s | 3.5 | 3.39, 3.15 | 3.47, 3.10 |
| first token's p99, s | 15 | 10.3, 10.4 | 10.7, 13.2 |
| longest wait for a first token, s | 27 | 16.1, 23.8 | 16.8, 23.5 |
