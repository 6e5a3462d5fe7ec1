# Wrong tokens and endless stalls that two audits missed

**The problem.** Two audits had checked millions of tokens under crashes, pauses and cuts, and found none wrong. A
review from outside then got wrong tokens in four ways, and a stream that never ended.

**The choice.** Each class of fault now has one guard, placed where all of its kind must pass, and the remedy is nearly
always to run the work again. [What guards a token](../docs/safety.md) says what is built; this page says why. The same
review led to [preemption](preemption.md).

## How they got past

Both audits drew their faults from the promises, and the promises speak of nodes that *stop*. Every fault here is
something that *carries on*: a tenant who chooses a name, a node that sends what it should not, arithmetic that gives a
NaN, a computing thread that hangs while heartbeats go on. The tests that came closest each asked a weaker question.

| the test that existed | what it could not see | what guards the class now |
|---|---|---|
| Two tenants share no prefix | Its tenants were `a` and `b`. A name could be the very bytes that hash to another's page. | Each kind of key has its own hash function. |
| Forged messages from a peer crash no worker | It never looked at the tokens afterwards. | Each message has one rightful sender, known by its certificate. The new tests compare tokens. |
| Broken logits still give a token | That *was* the fault: the test required the sampler to hide a NaN. | No NaN or infinity passes a stage's layers or the sampler. |
| Other weights are refused | Weights were the only thing that it varied. | A fingerprint of named parts. The simulator brings in mismatched workers. |
| A stage that sends heartbeats but no rows is replaced | It stalled the *link*, and so that link's heartbeats too. | A watchdog on the computing thread. The simulator hangs it. |
| A stream with no ring ends with its prefix | The deadline was reset whenever the ring reported itself healthy. | Only the request's own token resets its deadline. |
| Everything ran on the toy | 2,048 of its rows are 1 MiB. A 70B model's are 32 MiB. | Steps are bounded in bytes, and simulated links refuse what real ones would. |

To see that the new tests can fail, we took out each guard in turn, 13 in all, and ran its test. **Two tests still
passed.** In one, a forged page of KV cache was ignored anyway, since that ring had no twin to take pages from. In the
other, a flood of grammars was thinned by another limit, since its prompts had one token. Both were mended, and fail
now.

## A NaN: whose fault is it?

The first design counted NaNs, and replaced a worker at the third. But a model can overflow on some input, the same on
every machine. One tenant with such a prompt could then have had every worker replaced in turn. Counting only distinct
requests fails too, as the tenant can vary the prompt.

What separates the cases is that a step can be run twice. If the NaN is gone, the machine glitched, and nothing else
need be redone. If it stays, a fixed test input is run: if that fails too, the machine is broken. Only what is left is
put down to the request, or to a cached page under it, and no worker is replaced for it.

Such a sequence's rows are *sent on*, as NaN, rather than dropped with a notice. A notice can be lost with its batch,
and later stages would then go on from rows that no longer exist. The NaN itself is repeated in all of the sequence's
later rows, so it cannot be lost.

## An unfit worker exits

It could instead have told the planner. But a hung thread cannot be recovered within its process, and a worker with
corrupted weights needs to read them again. Exiting does both, and reuses the best-tested path that we have: a dead
stage. The cost is that a ring with no spare is down until the worker has restarted.

The watchdog's first rule allowed ten times the longest step ever seen. Seed 161 of the simulator hung a worker for
9.5 s and then for good, so the watchdog waited 95 s. It is now three times.

## Plans from peers

A *plan* says which worker runs which stage, and the highest version wins. Nodes pass plans along, because a stage may
hear from its neighbour before it hears from etcd. So one forged version number used to outrank every true plan for
ever. We weighed three cures.

- *Sign plans.* The cleanest, but it only moves the trust to gateways, which can give wrong tokens anyway.
- *Let etcd overrule a peer.* Unsafe: etcd is often just late. The first stage would go back to an older plan, and then
  enter the newer one a second time, reusing sequence numbers that other stages still hold.
- *Outbid the forged version.* We chose this. A worker that holds a version which etcd has not confirmed within a second
  reports it, and the planner numbers its next plan higher. A version that leaps ahead by more than 10,000 is not
  believed until etcd has it.

## A deadline that knows a queue from a stall

A request that has had no token for too long should fail, unless it is only waiting its turn. A gateway cannot tell the
two apart, so the first stage tells it which requests are queued. That *stops* the request's clock, and does not reset
it; otherwise a request that loops between the queue and a lost message would never end. And the first stage may say so
only if it has sent rows since it last did, so a queue that is stuck excuses nobody.

## Bounding a step in bytes

A step is bounded by the bytes of its rows, *and* of what travels with a new sequence, such as its grammar: 300
two-token prompts, each with a long grammar, make a 38 MB message even on a tiny model. To try real widths, we ran real
processes once (two stages, with twins) on a model of two thin layers whose hidden states and KV cache are as wide as a
70B's. A prompt of 4,000 tokens was exact, with no batch lost and no link dropped.
