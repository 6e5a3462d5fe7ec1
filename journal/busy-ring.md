# A busy ring is not a broken one

**The choice.** Requests wait at the gateway until a ring can serve them well, and every remedy comes out of what a ring
says that it has to spare. A ring's state is one table, in which load does not appear. Offered four times its capacity with
`--max-queue-s 10`, a ring now completes what it does at its best, with no gap of a second, and starts no remedy. Real
machines [needed more](overload-on-machines.md), and [still miss](overload-on-machines.md) on completions.

**The problem.** Nothing refused a request until the KV cache was full. By then SmolLM2's ring ran 3,000 streams, and
preempted some for two minutes. With twins, late answers started hedges, which made more answers late: 58,000 recoveries
with no fault. In a recovery only the new stage computes, so it was taken for slow and replaced, eleven times over.

![Completions against offered load, before and after](plots/busy-ring.png)

That is `python -m experiments.overload.virtual --scale 8 --hang-up-s 30 --phases M:100,M:140`, in its last 140 s, at
`0eb620f` and with `--max-queue-s 10`. One run a point. Virtual time charges nothing for reading messages, so it shows the
work wasted on clients that have left, but not the twins' collapse. [Real machines](overload-on-machines.md) have their own page.

## Admission

A prompt is *owed* the bottleneck's time until its first token is back, and a ring may owe three of its timeouts. That is
TCP's window. It needs no forecast of an answer's length: the first stage runs streams before prompts, so as a ring fills,
first tokens come back more slowly, and fewer prompts are sent. Streams that have lost their ring use the same window, which
replaced a pacing of their own that began at three rings and changed at eight.

| also considered, and not built | why not |
|---|---|
| A fixed number of streams | It admits a cohort in a burst. They end together, so waits swing by a request's lifetime. |
| Charging each request its expected output | `max_tokens` is usually the whole context, and a mean is wrong for the first minutes. |
| The queue at the first stage | It sees every gateway. But a queue there dies with the ring, and cannot go to the ring that is free first. |

Runs showed three things that the window alone does not cover.

- **A tenant could fill the window,** with prompts that its own 1,024 streams left no room for. Another's first token took
  4.9 s. Now the window counts no tenant for more than the one who asks, other tenants' prompts get a fifth of a step, and it
  takes 0.5 s. That fifth would let streams grow for ever, so a row for each must also fit in two timeouts.
- **The gateway was the bottleneck.** Twins serve about 4,400 tokens a second, which is all that one event loop can write
  one by one. Its passes grew so long that requests waited to be *parsed*, for up to 216 s, while the queue stayed empty. We
  first admitted less whenever its heartbeat was late, and replaced that before measuring it: a tenant's bodies are parsed two at
  a time, so even passes of 50 ms are too long. Now a pass wakes eight readers, and the rest get their tokens a few at a time.
- **Long prompts** have a window of their own, of 16 whatever they cost, since only the ring knows which are cached.

## How long would it wait?

Tenants take turns, so later requests pass earlier ones. In virtual time, with 40 uneven tenants at twice the capacity
and `--max-queue-s 10`:

| the estimate | first token's p99 |
|---|---|
| The work that is ahead now, times how late the tenant's oldest request is | 40.7 s |
| **A turn of every waiting tenant for each of its own requests** | 13.2 s |

The second would refuse much of a burst of 1,000 requests, so it is capped: tenants are expected to go on sending for three
times as long as the queue has lasted. Both are multiplied by how slowly the queue has really moved, which covers the
streams' share of the ring and other gateways'.

That was not enough as overload begins. The largest tenant's early requests are accepted before the others have shown up,
and then get one turn in twenty: a review measured a p99 of 39 s, and 81 s with two gateways. Our test had asserted the p95.
So a request that has waited half the bound is *due*, and tenants that hold some of the ring give way to it. With two gateways
that left 25 s, spent on the ring, whose own turns are as strict. There the longest-waiting prompt now has every other turn.
Both cases are under 15 s.

The same review found four more faults, each of which now has a test. Newcomers under their share kept the window from lost
streams for 39 s. A stream that resumed from a dead gateway joined the back of the queue. A tenant that could start at once
was refused for another's blocked queue. And a long queue starts just the requests whose clients are about to give up, so
those of about the age at which one last left now go last. **Answers far longer than the queue has seen** still make accepted
requests wait past the bound (100 s, for 10), and so does a long prompt beside a flood of short ones.

No prompt counts for more than an eighth of the default bound. That is deliberately untrue: eight agents with 100,000 tokens
each would rather wait than be refused.

**A waiting prompt was counted as cold.** So a burst of 32 requests on one cached prefix of 12,000 tokens got 429s on real machines, though
the ring had time for them. A long prompt is now counted without what it shares with one of its tenant's 64 newest open requests. The router's
memory of prefixes would have served too, but it outlasts the cache many times over, and would hide just the overload in which prefixes are evicted.
The burst is served in virtual time and on one machine; four machines have not run it again. Two things are left. Prompts that have reached the
ring while their shared start is still being read count in full. And the KV cache's grants count a shared page for each stream, so a burst that
does not fit that way waits.

## One budget

*Spare* is one less the share of the bottleneck's time that committed rows take, less the backlog. Hedges, moves and help
with another ring's lost streams may be owed that share of one timeout. We began with three timeouts, and bystanders'
streams then paused for 0.41 s where their bound is 0.35. Even one lost stream cost them 0.355 s, because a first stage holds
back its running streams for any that has stalled. So such help is now marked as able to wait. In virtual time a killed,
paused or hung stage of a twin leaves a longest gap of 0.65 to 0.74 s, as before. Killing every worker in turn left one of
3.7 s, and a stage paused for 75 ms in every 100 went unnoticed. [Both are since explained](overload-on-machines.md#drills).

A stream is hedged at most once in eight tokens, not counting false alarms. Otherwise a request that kills stages was hedged back and forth, and broke
each twin as soon as it was mended.

## Stragglers

A stage now reports its steps, rows and seconds. It is slow if it takes three times what the slowest *witness* would have
for the same steps and rows, and a witness must have computed those rows too. Our first version compared busy time alone, and
missed a stage ten times too slow: the first stage ran four times as many steps as the others, and so hid it. Late pings do not
count on a full ring. The first stage is allowed 5 ms a step for scheduling. Only a twin can witness for the last, which
samples, so without one a slow processor there goes unnoticed. The check for a slow path between two workers had no test, and is gone.

A stage that sends but hears nothing stops answering pings while its heartbeats go on. Gateways report that, and its own
accusations are ignored. It is replaced within 0.25 s of when a dead one would be, where it took 11 s.

## Promise 5

`tests/simulator/test_never_slower.py` compares speculation with off, on cheap and dear rows, with 8 streams and 150. It
found two misses at hops of 1 ms with 8 streams. A drafter that claims a half and is never right costs 70 wrong drafts
before it is rested, which gave 0.88 of off over 48 tokens until it was rested sooner. The other then still stood, and was marked as
a known failure, which has since been mended: with dear rows and a drafter whose noting costs a quarter of its stage, where the toy's costs 4%, the ring's
total is 0.89 of off's. Nothing prices noting.

On `thin`, on and off send the same rows at the same rate, and the first token's p99 is the largest tenant's wait for its
turns. With admission, on a quiet machine, it was 9.6, 10.2, 10.3, 9.7 and 10.9 s against off's 12.1, 11.4, 9.8, 13.8 and 10.7.
With arrivals spread over 30 s it was 2.2, 2.8, 2.9, 2.4 and 2.1 against 2.7, 2.5, 2.3, 2.2 and 2.5: one pair was 1.26 times,
for a bound of 1.25. Those runs stopped at the last first token, and checked no output.

## The rules in 0.7

[The manual](../docs/architecture.md#a-rings-state) has what a user needs. These are the finer points.

An *answer* is a batch that came back, and a *slow answer* one from a ring with a straggler. A *pause* is 0.4 s without
one. A ring's *timeout* is one trip, with a long step at every stage, as the ring measures them. A token is *overdue* after
a trip with steps as long as the waiting prompts can make them, which is often much sooner. *Silence* is 3 s, or three timeouts if that is longer. The planner takes no stage of a `serving` or `straggling` ring
for dead. Every fixed time is a field of `Timing` (`placement/timing.py`), which asserts how they relate.

**Admission.** A prompt is *owed* the bottleneck's time until its first token is back, and a ring may owe three timeouts'
worth (`placement/record.py`). The first stage runs prompts mostly in the room that its streams leave, so as it fills, they
come back more slowly, and fewer are sent. Other requests [wait at the gateway](../docs/api.md#waiting), where tenants take turns
(`placement/admission.py`). Streams that have lost their ring go through the same window, ahead of new requests on both twins.
The gateway and the first stage order tenants with one weighted fair queue (`relay.ring.scheduling.fair_queue`). The first stage says when it has begun a prompt. Until then
`placement/queue_bound.py` counts its wait, and nothing is forecast. `placement/deadlines.py` ends every other wait.

**One budget.** A ring reports its *spare* share: what committed rows do not need, whether or not drafts are using it.
Moves and help with another ring's lost streams may be owed that share of a timeout, and hedges, longest gap first, that
share of three (`placement/remedies.py`). So a full ring is given no work that may be needless. Pages go to [partners](partners.md#the-rules-in-07) regardless.

## What is left

| | before | now |
|---|---|---|
| Lines that judge rings and place streams, with the router and isolation | 1,408 | 1,549, of which admission is new |
| Predicates of a ring's health | 10 | 6 states |
| Definitions of overdue at a gateway | 5 | 1 timeout |
| Behaviours that switch on by the cluster's size | 4 | none; two became budgets, of datagram links and of sends |

**It is not smaller.** Admission, which did not exist, takes more lines than the rewrite saved. `Timing` has 13 fields, three of them options. With the heartbeat they replace the named times of the gateway, and those of
the planner's liveness, repair and handover. Links, the watchdog, the mirror, forming a ring and the token budget keep their
own. Seven detectors remain: a neighbour's heartbeats, a lease, a gateway's pings, a ring's answers, stragglers, a stream's
deadline and a worker's watchdog. The planner's excuse for an outage, and isolation, weigh what those find.

We switched off 19 rules in turn. Ten survived the tests that we had aimed at them. One, a watermark in the KV cache, was
deleted, since growing streams took its room anyway. The other nine now have a test each.
